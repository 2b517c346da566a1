"""No site is asked to put back the phenotypes of somebody who has withdrawn."""

import shutil

from .cluster import until
from .genetic_cohort import GeneticCohort
from .test_polygenic import before_any_batch, planned


def test_a_scan_ends_for_a_withdrawn_person_whose_line_and_columns_are_gone(tmp_path):
    with GeneticCohort(tmp_path, **dict.fromkeys("abcde", 600)).start() as cluster:
        with before_any_batch(cluster):
            planned(cluster, scan := cluster.submit("--pheno", "height", "--site-intercepts"))
            cluster.kill("a-gateway")
            (cluster.data / "sites/a/withdrawn.txt").write_text("a5\n")
            lines = (table := cluster.data / "sites/a/phenotypes.tsv").read_text().splitlines(True)
            table.write_text("".join(line for line in lines if "a5" not in line.split()))
            shutil.rmtree(cluster.state / "state/a-gateway/columns")
            cluster.start("a-gateway")
        reason = lambda: cluster.scan_status(scan)["reason"] or ""
        until(lambda: "since the scan was admitted" in reason(), "the site's answer")
        assert "somebody has withdrawn" in reason()
        assert cluster.outcome(scan)["state"] == "failed"
