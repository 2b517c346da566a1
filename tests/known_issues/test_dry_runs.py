"""A dry run gives the verdict that the scan will get."""

from e2e.cluster import SMALL_GROUPS

from .marker import known_issue, require
from .study import Study


@known_issue("a dry run stops before the null fit, which finds what is not shared")
def test_a_dry_run_does_not_admit_a_scan_that_is_refused(start, tmp_path):
    study = Study(tmp_path)
    study.table["array"] = 2 + study.at("ab")
    cluster, words = start(study.write(), SMALL_GROUPS), ("--pheno", "y", "--covar", "array")
    dry_run = cluster.run("scan", "submit", *words, "--dry-run", check=False)
    status = cluster.outcome(cluster.submit(*words))
    assert status["state"] == "refused" and "array is not shared" in status["reason"], status
    require(dry_run.returncode != 0, dry_run.stdout)
