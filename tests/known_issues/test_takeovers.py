"""A standby gateway takes over whenever its site needs it."""

from e2e.cluster import until
from e2e.ports import free_port
from e2e.settings import amend
from faults.shards import WatchedSite
from faults.test_standby_gateway import Standby

from .marker import known_issue, require
from .support import HEIGHT, WORKER, finish, kill


@known_issue("only a gateway that has served knows the shards' chunks")
def test_a_standby_has_a_lost_shard_read_from_the_files(start, undo):
    cluster = start(variants=1024, workers=2)
    WatchedSite(cluster, "site01", [[0, 2], [1, 2]])
    pair = Standby(cluster, "site01")
    amend(pair.settings, metrics=f"127.0.0.1:{free_port()}")
    undo.enter_context(pair.running())
    finish(cluster, *HEIGHT)
    kill(cluster, WORKER, pair.primary)
    until(lambda: "served by the standby gateway" in pair.doctor(), "the takeover")
    status = cluster.outcome(cluster.submit(*HEIGHT, "--site-timeout", "15s"))
    require(status["state"] == "complete", status["reason"])
