"""What workers keep while their gateway cannot tell them who has withdrawn."""

from e2e.cluster import until
from faults.shards import WatchedSite
from faults.test_reading_ahead import WatchedWorker, read_ahead

from .marker import known_issue, require
from .support import soon


@known_issue("workers hear of withdrawals only once the whole list is beyond doubt")
def test_a_withdrawal_beside_a_mistyped_one_drops_the_reads(start):
    cluster = start(variants=40_000, workers=1, threads=1)
    worker = WatchedWorker(cluster, "site01-worker-1")
    WatchedSite(cluster, "site01")
    with read_ahead(cluster, [worker]):
        cluster.kill("site01-gateway")
        (cluster.data / "sites/site01/withdrawn.txt").write_text("s1p1\nmistyped\n")
        cluster.start("site01-gateway")
        until(lambda: "scans will wait" in cluster.log("site01-gateway"), "the site to notice")
        are_dropped = soon(lambda: not worker.metric("cofit_worker_read_ahead_bytes"))
        require(are_dropped, "the worker keeps its reads")
