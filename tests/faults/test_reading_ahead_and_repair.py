"""Sums that were read ahead outlive damage to the store, and have the bits of fresh ones."""

import pytest
from e2e.cluster import NO_ADMISSION, Cluster, synth
from oracle import Scan

from .shards import WatchedSite
from .test_reading_ahead import WatchedWorker, read_ahead

# With site intercepts, the records with missing calls are read ahead too.
SCANS = [Scan(name, ["age", "sex"], site_intercepts=True) for name in ("disease", "height")]


@pytest.fixture
def cluster(tmp_path):
    data = synth(tmp_path / "data", sites=3, people=1500, variants=60_000)
    with Cluster(data, tmp_path / "state", NO_ADMISSION, workers=1, threads=1) as cluster:
        cluster.worker = WatchedWorker(cluster, "site01-worker-1")
        WatchedSite(cluster, "site01")
        yield cluster


@pytest.mark.parametrize("model", SCANS, ids=lambda it: it.pheno)
def test_a_store_that_is_damaged_and_repaired_meanwhile_changes_no_row(cluster, model):
    with read_ahead(cluster, [cluster.worker], model.arguments()) as scan:
        cluster.kill("site01-gateway")
        for path in (cluster.state / "state/site01-gateway/store").glob("chunks.*"):
            stored = bytearray(path.read_bytes())
            stored[1000::200_000] = bytes(byte ^ 1 for byte in stored[1000::200_000])
            path.write_bytes(stored)
        cluster.start("site01-gateway")
    cluster.wait(scan)
    assert cluster.worker.reads("used") >= 10
    cluster.kill(cluster.worker.name)
    cluster.start(cluster.worker.name)
    assert cluster.results(scan).read_text() == cluster.scan(*model.arguments()).read_text()
