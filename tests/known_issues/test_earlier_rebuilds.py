"""What an earlier release's rebuild dropped from the history still counts as lost."""

from upgrade.fixture import BUILDS, fixed_port_of, restore

from .marker import known_issue, require

FIXTURE = BUILDS / "0.3.0-forgotten-stratum"


@known_issue("people whom a rebuild of 0.3.0 gave up do not count as lost")
def test_a_stratum_that_an_earlier_rebuild_dropped_holds_its_complement(undo, tmp_path):
    undo.enter_context(fixed_port_of(FIXTURE))
    cluster = undo.enter_context(restore(FIXTURE, tmp_path, trusted=False))
    cluster.rebuild()
    state = cluster.outcome(cluster.submit("--pheno", "y", "--stratum", "group=0"))["state"]
    assert state in ("held", "complete")
    require(state == "held", "three scans differ in three people")
