"""A scan's masks are fitted under its published plan, whatever has changed since."""

from .cluster import Cluster, synth, until


def test_masks_are_fitted_after_somebody_withdraws_whom_the_scan_leaves_out(tmp_path):
    data = synth(tmp_path / "data", None, "--genes", sites=3, people=3000, variants=600)
    site = data / "sites/site02"
    header, *people = map(str.split, (site / "phenotypes.tsv").read_text().splitlines())
    age, iid = header.index("age"), header.index("IID")
    left_out = next(it[iid] for it in people if it[age] != "NA" and float(it[age]) > 65)
    with Cluster(data, tmp_path / "state", policy="none") as cluster:
        (point := cluster.state / "pause-points/masks").mkdir(parents=True)
        model = ("--pheno", "apob", "--covar", "PC1,PC2", "--keep-if", "age<60", "--masks")
        scan = cluster.submit(*model, "--site-intercepts", "--site-timeout", "30s")
        until(lambda: (it := cluster.scan_status(scan))["published"] == it["variants"], "the rows")
        (site / "withdrawn.txt").write_text(f"{left_out}\n")
        point.rmdir()
        status = cluster.outcome(scan)
        assert status["state"] == "complete", status["reason"]
