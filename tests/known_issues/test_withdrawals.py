"""A withdrawal that a site has read outlives the site's disk."""

from disclosure.cohort import passes, restart, withdraw, write_cohorts
from disclosure.test_kept_records import folder, snapshot
from e2e.cluster import until

from .marker import known_issue, require
from .support import COORDINATOR


@known_issue("a withdrawal has no copy away from its site until a coordinator has heard of it")
def test_a_withdrawal_during_an_outage_outlives_the_sites_disk(start, tmp_path):
    data = write_cohorts(tmp_path / "data", 300, ["y"])
    (data / "sites/a/withdrawn.txt").write_text("")
    cluster = start(data)
    everyone, restore = passes(cluster, "y")["people"], snapshot(cluster, "a", tmp_path)
    cluster.kill(COORDINATOR)
    withdraw(cluster, "a123")

    def is_recorded():
        records = (folder(cluster, "a", "state_dir") / "inputs").glob("withdraw*")
        return any(b"a123" in path.read_bytes() for path in records if not path.suffix)

    until(is_recorded, "the site to record the withdrawal")
    restart(cluster, "a", restore)
    cluster.start(COORDINATOR)
    require(passes(cluster, "y")["people"] < everyone, "the person is analysed")
