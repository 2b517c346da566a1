"""What workers compute while they would otherwise wait, and what outlives their gateway."""

import os
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest
from e2e.cluster import NO_ADMISSION, Cluster, cofit, pause, paused, synth, until
from e2e.cohorts import plink2
from e2e.ports import free_port
from e2e.settings import amend
from oracle import Data, Scan, compare

from .shards import WatchedSite, metrics_at
from .test_export_files import mounted
from .test_ledger_damage import wait_until_uploaded

MODEL = ("--pheno", "disease", "--covar", "age,sex")


class WatchedWorker:
    def __init__(self, cluster, name):
        self.name, self.port = name, free_port()
        amend(cluster.config(name), metrics=f"127.0.0.1:{self.port}")

    def reads(self, stage):
        return metrics_at(self.port, "cofit_worker_reads_ahead_total").get(stage, 0)

    def metric(self, name):
        return metrics_at(self.port, name).get(None, 0)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("reading-ahead")
    data = synth(folder / "data", sites=3, people=3000, variants=40_000)
    with Cluster(data, folder / "state", NO_ADMISSION, workers=3, threads=1) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def expected(cluster):
    return cluster.scan(*MODEL).read_text()


@pytest.fixture
def workers(cluster, expected):
    """The first worker alone has the even chunks, and both of the others have the odd ones."""
    names = [node["name"] for node in cluster.nodes(role="worker", site="site01")]
    settings = {name: cluster.config(name).read_text() for name in names}
    workers = [WatchedWorker(cluster, name) for name in names]
    WatchedSite(cluster, "site01", shards=[[0, 2], [1, 2], [1, 2]])
    yield workers
    for name, text in settings.items():
        cluster.config(name).write_text(text)


@contextmanager
def read_ahead(cluster, workers, model=MODEL):
    """Yields a scan that waits for another site, once every worker has read some of it ahead."""
    # A restarted site must count again as soon as the doctor says so, with no request in between.
    wait_until_uploaded(cluster)
    pause(cluster.node(name="site02-gateway")["pid"])
    try:
        scan = cluster.submit(*model)
        cluster.hold_midway(scan, "site02-gateway")
        until(lambda: all(worker.reads("made") >= 20 for worker in workers), "reads ahead")
        yield scan
    finally:
        cluster.signal("site02-gateway", signal.SIGCONT)


def wait_for_dropped_reads(workers):
    until(
        lambda: not any(worker.metric("cofit_worker_read_ahead_bytes") for worker in workers),
        "the reads to be dropped",
    )


def test_designs_and_reads_outlive_the_gateway_and_change_no_row(cluster, workers, expected):
    with read_ahead(cluster, workers) as scan:
        cluster.kill("site01-gateway")
        cluster.start("site01-gateway")
    cluster.wait(scan)
    assert cluster.results(scan).read_text() == expected
    assert workers[0].reads("used") >= 10
    assert workers[1].reads("used") + workers[2].reads("used") >= 20
    assert [worker.metric("cofit_worker_designs_total") for worker in workers] == [1, 1, 1]


def test_a_scan_is_accepted_once_a_site_that_was_paused_during_a_restart_is_back(cluster, expected):
    """Of three sites, only one then has a copy of the ledger that counts, so the command waits."""
    with ThreadPoolExecutor(1) as pool, paused(cluster.node(name="site02-gateway")["pid"]):
        cluster.kill("site01-gateway")
        cluster.start("site01-gateway")
        submitted = pool.submit(cluster.submit, *MODEL)
        assert not wait([submitted], timeout=3).done
    cluster.wait(scan := submitted.result())
    assert cluster.results(scan).read_text() == expected


def test_damaged_reads_are_computed_again(cluster, workers, expected):
    with read_ahead(cluster, workers) as scan:
        opened = Path(f"/proc/{cluster.node(name=workers[0].name)['pid']}/fd").iterdir()
        (spill,) = (path for path in opened if os.path.realpath(path).endswith("(deleted)"))
        with spill.open("r+b") as file:
            for offset in range(300, spill.stat().st_size, 1000):
                os.pwrite(file.fileno(), b"\x01", offset)
    cluster.wait(scan)
    assert cluster.results(scan).read_text() == expected


def test_reads_make_way_for_other_files(cluster, workers, expected, tmp_path):
    worker = workers[0]
    with mounted(tmp_path / "disk", "-t", "tmpfs", "-o", "size=16m", "tmpfs") as disk:
        amend(cluster.config(worker.name), scratch=disk)
        cluster.kill(worker.name)
        cluster.start(worker.name)
        with read_ahead(cluster, workers) as scan:
            assert shutil.disk_usage(disk).used > 0
            with suppress(OSError):
                (disk / "filler").write_bytes(bytes(16 << 20))
            filled = (disk / "filler").stat().st_size
            until(lambda: shutil.disk_usage(disk).used <= filled + 4096, "the room to be freed")
        cluster.wait(scan)
    assert cluster.results(scan).read_text() == expected


def test_a_withdrawal_while_the_gateway_is_down_drops_the_reads(cluster, workers):
    site = cluster.data / "sites/site01"
    person = (site / "phenotypes.tsv").read_text().splitlines()[1].split()[0]
    with read_ahead(cluster, workers) as scan:
        cluster.kill("site01-gateway")
        assert all(worker.metric("cofit_worker_read_ahead_bytes") for worker in workers)
        (site / "withdrawn.txt").write_text(f"{person}\n")
        cluster.start("site01-gateway")
        wait_for_dropped_reads(workers)
    assert cluster.outcome(scan)["state"] == "failed"


def test_a_withdrawal_beside_a_mistyped_one_drops_the_reads(cluster, workers):
    listed = cluster.data / "sites/site01/withdrawn.txt"
    with read_ahead(cluster, workers) as scan:
        cluster.kill("site01-gateway")
        assert all(worker.metric("cofit_worker_read_ahead_bytes") for worker in workers)
        listed.write_text("s1p30\nmistyped\n")
        cluster.start("site01-gateway")
        wait_for_dropped_reads(workers)
    listed.write_text("")
    cofit("withdrawals", "forget", "--gateway", cluster.config("site01-gateway"), "mistyped")
    assert "has withdrawn" in cluster.outcome(scan)["reason"]


def test_reads_of_replaced_genotypes_are_not_used_for_the_same_design(tmp_path):
    data = synth(tmp_path / "data", sites=3, people=1500, variants=60_000)
    stem, new = data / "sites/site01/genotypes", tmp_path / "reordered"
    header, *people = stem.with_suffix(".psam").read_text().splitlines(keepends=True)
    new.write_text("".join([header, *people[:40][::-1], *people[40:]]))
    plink2("--pfile", stem, "--indiv-sort", "file", new, "--make-pgen", "--out", new)
    with Cluster(data, tmp_path / "state", NO_ADMISSION, workers=1, threads=1) as cluster:
        worker = WatchedWorker(cluster, "site01-worker-1")
        WatchedSite(cluster, "site01")
        with read_ahead(cluster, [worker]):
            cluster.kill("site01-gateway")
            new.with_suffix(".pgen").replace(stem.with_suffix(".pgen"))
            cofit("import", "--gateway", cluster.config("site01-gateway"))
            assert worker.metric("cofit_worker_read_ahead_bytes")
            cluster.start("site01-gateway")
        freeze = ("freeze", "--variants", cluster.state / "variants.tsv")
        cofit(*freeze, "--profile", cluster.state / "approver.toml")
        rows = cluster.scan(*MODEL)
    compare(Data(data), Scan("disease", ["age", "sex"]), rows, sample=200, jobs=1).require()


def test_a_large_site_reads_several_chunks_at_once_and_changes_no_row(tmp_path):
    """The first site has 57,000 people. Without a scratch folder it reads nothing ahead."""
    data = synth(tmp_path / "data", sites=3, people=100_000, variants=40_000)
    with Cluster(data, tmp_path / "state", NO_ADMISSION, workers=1, threads=1) as cluster:
        (name,) = (node["name"] for node in cluster.nodes(role="worker", site="site01"))
        worker, scratch = WatchedWorker(cluster, name), tmp_path / "scratch"
        scratch.touch()
        amend(cluster.config(name), scratch=scratch)
        cluster.kill(name)
        cluster.start(name)
        expected = cluster.scan(*MODEL).read_text()
        assert worker.reads("made") == 0
        cluster.kill(name)
        scratch.unlink()
        scratch.mkdir()
        cluster.start(name)
        with read_ahead(cluster, [worker]) as scan:
            pass
        cluster.wait(scan)
        assert cluster.results(scan).read_text() == expected
        assert worker.reads("used") >= 10
