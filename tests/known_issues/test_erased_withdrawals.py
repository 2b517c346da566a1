"""Known issues with people whose phenotypes are erased when they withdraw."""

import shutil

from e2e.cluster import until
from e2e.genetic_cohort import GeneticCohort
from e2e.test_polygenic import before_any_batch, planned

from .marker import known_issue, require


@known_issue("without the erased values, a site cannot tell a withdrawal from an edit")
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
        require("put the old files back" not in reason(), "it asks for a withdrawn person's values")
