"""A worker stays within `memory_mb` and gives the same rows, or the scan names that setting."""

import shutil
from contextlib import contextmanager

import numpy as np
import pandas as pd
import pytest

from .cluster import NO_ADMISSION, Cluster, synth, until
from .memory import WatchedMemory

WORKER, LIMIT_MB = "site01-worker-1", 250
USUAL = ("--covar", "age,sex", "--site-covar", "PC1-PC10", "--site-intercepts")
WIDE = ("--covar", "age", "--site-cat-covar", "centre", "--site-intercepts")
TOO_WIDE = ("--pheno", "disease", "--site-cat-covar", "plate", "--site-intercepts")
TRAITS = [f"trait{index}" for index in range(6)]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """The first site has about 17,000 people, and lacks a quarter of its calls."""
    folder, random = tmp_path_factory.mktemp("worker-memory"), np.random.default_rng(1)
    error = "--site-error=site01:missing-calls"
    data = synth(folder / "data", None, error, sites=3, people=30_000, variants=256)
    for path in sorted(data.glob("sites/*/phenotypes.tsv")):
        table = pd.read_csv(path, sep="\t", dtype=str, keep_default_na=False)
        for name, levels in {"centre": 100, "plate": 400}.items():
            table[name] = np.arange(len(table)) % (levels if "site01" in path.parts else 3)
        table[TRAITS] = random.integers(2, size=(len(table), len(TRAITS)))
        table.to_csv(path, sep="\t", index=False)
    with Cluster(data, folder / "state", NO_ADMISSION, workers=1) as cluster:
        yield cluster


@contextmanager
def planned(cluster, *model):
    """Yields the scans of a submission once they all have their plans. No batch starts meanwhile."""
    point = cluster.state / "pause-points" / "batch"
    point.mkdir(parents=True)
    submitted = cluster.run("scan", "submit", *model).stdout.splitlines()
    scans = [line.split()[0] for line in submitted]
    states = lambda: {cluster.scan_status(scan)["state"] for scan in scans}
    until(lambda: "queued" not in states(), "the plans", interval_s=0.2)
    yield scans
    shutil.rmtree(point)


def results(cluster, *model):
    with planned(cluster, *model) as scans:
        pass
    assert {cluster.outcome(scan)["state"] for scan in scans} == {"complete"}
    return [cluster.results(scan).read_text() for scan in scans]


@pytest.mark.parametrize(
    "model, remedy",
    [
        (("--pheno", "disease", "height", *USUAL), "memory_waits"),
        (("--pheno", *TRAITS, *WIDE), "designs_dropped"),
    ],
    ids=["threads that list missing calls", "wide models"],
)
def test_work_that_does_not_fit_together_takes_turns(cluster, model, remedy):
    ample = WatchedMemory(cluster, WORKER, memory_mb=4000, threads=8)
    expected = results(cluster, *model)
    assert ample.count(f"cofit_worker_{remedy}_total") == 0
    worker = WatchedMemory(cluster, WORKER, memory_mb=LIMIT_MB)
    assert results(cluster, *model) == expected
    assert worker.peak_mb() < LIMIT_MB
    if remedy == "designs_dropped":
        assert worker.count("cofit_worker_designs_dropped_total") > 0
        assert "raise `memory_mb`" in cluster.log(WORKER)


def test_a_model_that_cannot_fit_alone_fails_before_any_work(cluster):
    worker = WatchedMemory(cluster, WORKER, memory_mb=LIMIT_MB)
    results(cluster, "--pheno", "height", *USUAL)
    status = cluster.outcome(cluster.submit(*TOO_WIDE))
    assert status["state"] == "failed"
    assert "site01" in status["reason"] and "`memory_mb`" in status["reason"]
    assert worker.peak_mb() < LIMIT_MB


def test_a_running_scan_waits_for_a_worker_that_can_fit_it(cluster):
    WatchedMemory(cluster, WORKER, memory_mb=4000)
    with planned(cluster, "--pheno", "height", *WIDE, "--site-timeout", "1h") as (scan,):
        worker = WatchedMemory(cluster, WORKER, memory_mb=100)
    until(lambda: "`memory_mb`" in (cluster.scan_status(scan)["reason"] or ""), "the reason")
    assert worker.peak_mb() < 100
    WatchedMemory(cluster, WORKER, memory_mb=LIMIT_MB)
    assert cluster.outcome(scan)["state"] == "complete"
