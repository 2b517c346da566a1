"""A dry run gives the verdict that the scan will get."""

from disclosure.test_studies import outcome, submit
from e2e.cluster import SMALL_GROUPS

from .marker import known_issue, require
from .study import Study
from .test_disclosure import STANDARD


@known_issue("a dry run stops before the null fit, which finds what is not shared")
def test_a_dry_run_does_not_admit_a_scan_that_is_refused(start, tmp_path):
    study = Study(tmp_path)
    study.table["array"] = 2 + study.at("ab")
    cluster, words = start(study.write(), SMALL_GROUPS), ("--pheno", "y", "--covar", "array")
    dry_run = cluster.run("scan", "submit", *words, "--dry-run", check=False)
    status = cluster.outcome(cluster.submit(*words))
    assert status["state"] == "refused" and "array is not shared" in status["reason"], status
    require(dry_run.returncode != 0, dry_run.stdout)


@known_issue("a row that is put off is checked without the dry runs that were admitted before it")
def test_a_studys_dry_run_foretells_the_hold_of_a_row_after_a_held_one(start, tmp_path):
    study = Study(tmp_path, people=1000)
    place = study.table.index % 1000
    study.table = study.table.assign(sex=place % 2, pregnant=1 * (place == 0), ill=1 * (place == 2))
    cluster = start(study.write(), STANDARD)
    plan = "name\tpheno\tkeep-if\nwomen\ty\nsecond\ty\tpregnant=0\nthird\ty\till=0\n"
    words = ("--stratum", "sex=0", "--site-intercepts")
    verdicts = submit(cluster, plan, *words, "--dry-run", check=False)["verdicts"]
    submit(cluster, plan, *words)
    assert outcome(cluster) == {"women": "complete", "second": "held", "third": "held"}
    foretold = [verdict["state"] for verdict in verdicts]
    require(foretold == ["complete", "held", "held"], foretold)
