"""An analyst names a genome build, and the variant list is anchored to one."""

import pandas as pd

from .study import Study, snps

GRCH38 = [(10_001, 2_781_479), (155_701_383, 156_030_895)]


def on_grch38(tmp_path):
    """Writes variants of which the last are hemizygous on GRCh38 and pseudoautosomal on GRCh37."""
    study = Study(tmp_path, snps(20, "X", 5_000_000) + snps(10, "X", 155_000_000))
    study.table["sex"] = 1 + study.table.index % 2
    for dosages in study.dosages.values():
        dosages[::2] = 2 * (study.random.random(len(dosages) // 2) < 0.3)
    data = study.write()
    for site in study.sites:
        study.file("declarations.toml", site).write_text('sex = "phenotypes.tsv"\n')
    header = ["##reference=GRCh38", *(f"##pseudoautosomal={a}-{b}" for a, b in GRCH38)]
    header += ["#CHROM\tPOS\tID\tREF\tALT\tSHIFT"]
    lines = [f"X\t{v.position}\t.\t{v.ref}\t{v.alt}\t0" for v in study.dosages]
    (data / "variants.tsv").write_text("\n".join([*header, *lines, ""]))
    return data


def test_a_build_that_contradicts_the_list_fails_the_scan(start, tmp_path):
    cluster = start(on_grch38(tmp_path))
    model = ("--pheno", "y", "--x-males", "0/1", "--males", "sex=1", "--build")
    status = cluster.outcome(cluster.submit(*model, "b37"))
    assert status["state"] == "failed" and "elsewhere than GRCh38" in status["reason"]
    assert (pd.read_csv(cluster.scan(*model, "b38"), sep="\t").STATUS == "OK").all()


def export(cluster, out, build):
    words = ("scan", "results", "x", "--format", "ssf", "--out", out, "--assembly", build)
    return cluster.run(*words, check=False)


def test_an_export_is_not_labelled_with_another_build_than_the_lists(start, tmp_path):
    cluster, out = start(on_grch38(tmp_path)), tmp_path / "x.tsv.gz"
    cluster.scan("--pheno", "y", "--name", "x")
    for build in ["GRCh37", "hg19", "NCBI35"]:
        done = export(cluster, out, build)
        assert done.returncode and "anchored to GRCh38" in done.stderr
    assert not list(tmp_path.glob("x.*"))
    for build in ["GRCh38", "hg38", "GRCh38.p14"]:
        done = export(cluster, out, build)
        assert not done.returncode and "not checked" not in done.stderr


def test_a_later_freeze_of_the_same_list_gives_an_earlier_scan_its_build(start, tmp_path):
    listed, out = on_grch38(tmp_path) / "variants.tsv", tmp_path / "x.tsv.gz"
    anchored = listed.read_text()
    listed.write_text(anchored.replace("GRCh38", "genome.fa"))
    cluster = start(listed.parent)
    cluster.scan("--pheno", "y", "--name", "x")
    done = export(cluster, out, "GRCh37")
    assert not done.returncode and "--assembly was not checked" in done.stderr
    cluster.down()
    listed.write_text(anchored)
    cluster.up()
    cluster.run("freeze", "--variants", listed)
    done = export(cluster, out, "GRCh37")
    assert done.returncode and "anchored to GRCh38" in done.stderr
    cluster.down()
    listed.write_text(anchored.replace("GRCh38", "genome.fa"))
    cluster.up()
    cluster.run("freeze", "--variants", listed)
    assert "anchored to GRCh38" in export(cluster, out, "GRCh37").stderr
