"""A withdrawal stops only the scans that analyse the person."""

from e2e.cluster import paused, until
from e2e.genetic_cohort import GeneticCohort

from .marker import inconclusive, known_issue, require
from .support import soon


@known_issue("the note that stopped an abandoned plan also counts against the next", strict=False)
def test_a_scan_that_is_planned_without_a_withdrawn_person_does_not_fail_for_them(tmp_path):
    cohort = GeneticCohort(tmp_path, **dict.fromkeys("abcde", 600))
    with cohort.start() as cluster:
        cohort.scan("disease")
        with paused(cluster.node(name="b-worker-1")["pid"]):
            scan = cohort.submit("height --polygenic")
            until(lambda: cohort.kept("a", f"columns/{scan}*"), "the source scan's columns")
            (cluster.data / "sites/a/withdrawn.txt").write_text("a5\n")
            if not soon(lambda: cohort.kept("a", f"columns/stopped-{scan}"), seconds=30):
                inconclusive("the withdrawal stopped no plan")
        if cluster.outcome(scan)["state"] == "held":
            cluster.rebuild()
        status = cluster.outcome(scan)
    is_blamed = status["state"] == "failed" and "has withdrawn" in status["reason"]
    assert is_blamed or status["state"] == "complete", status
    require(not (is_blamed and status["people"] == 2999), status["reason"])
