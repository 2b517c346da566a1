"""A site whose workers run only at night costs time, and nobody has to step in."""

import json
import shutil
import signal

import pytest
from e2e.cluster import Cluster, synth, until
from oracle import Data, Scan, compare

NIGHT_WORKERS = ["site01-worker-1", "site03-worker-1"]
SCAN = Scan("disease", ["age", "sex"], site_intercepts=True)
NIGHTS = 3


@pytest.fixture
def cluster(tmp_path):
    data = synth(tmp_path / "data", sites=3, people=3000, variants=512 * 8, format="bed")
    with Cluster(data, tmp_path / "state") as cluster:
        yield cluster


def end_the_night(cluster):
    """Stops the workers as the manual's crontab does."""
    for name in NIGHT_WORKERS:
        cluster.signal(name, signal.SIGTERM)
        until(lambda: cluster.node(name=name)["pid"] is None, f"{name} to end")


def submit_study(cluster):
    (plan := cluster.state / "plan.csv").write_text("name,pheno\ndisease,disease\n")
    words = ["--name", "nightly", "--site-timeout", "2s", *SCAN.arguments()[2:], "--json"]
    cluster.run("study", "submit", plan, *words)
    return json.loads(cluster.run("scan", "list", "--json").stdout)["scans"][0]["id"]


def submit_scan(cluster):
    return cluster.submit(*SCAN.arguments(), "--site-timeout", "20h")


@pytest.mark.parametrize("submit", [submit_scan, submit_study])
def test_work_that_is_submitted_by_day_is_done_over_several_nights(cluster, submit):
    def status():
        return cluster.scan_status(scan)

    def waits_for_night():
        now = status()
        is_stopped = now["state"] == "incomplete"
        assert submit is submit_study or not is_stopped
        return "site01" in (now["reason"] or "") and (is_stopped or submit is submit_scan)

    (point := cluster.state / "pause-points/batch").mkdir(parents=True)
    end_the_night(cluster)
    scan, published = submit(cluster), 0
    for night in range(1, NIGHTS + 1):
        until(waits_for_night, "the status to name the absent site")
        assert status()["published"] >= published
        published = status()["published"]
        for name in NIGHT_WORKERS:
            cluster.start(name)
        if night < NIGHTS:
            (point / "permit").touch()
            until(lambda: status()["published"] > published, "the night's rows")
            end_the_night(cluster)
    shutil.rmtree(point)
    until(lambda: status()["state"] == "complete", "the last night's rows")
    compare(Data(cluster.data), SCAN, cluster.results(scan)).require()
