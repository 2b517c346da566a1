"""An embedded ledger stays off network file systems, and a quota counts as a full disk."""

import re
import shutil
from contextlib import ExitStack
from pathlib import Path

import pytest
from e2e.cluster import NO_ADMISSION, Cluster, cofit, synth
from e2e.settings import amend, settings_of
from faults.failing_disk import FailingDisk
from faults.test_ledger_damage import COORDINATOR, stop_coordinator

NFS, LUSTRE, HEIGHT = 0x6969, 0x0BD00BD0, ("--pheno", "height")


@pytest.fixture
def disk(tmp_path, monkeypatch):
    """Every process of the test runs on this disk, whose folder `home` is to be on the network."""
    (tmp_path / "home").mkdir()
    disk = FailingDisk(tmp_path)
    for name in ("LD_PRELOAD", "FAILING_DISK"):
        monkeypatch.setenv(name, disk.env[name])
    return disk


@pytest.fixture
def cluster(tmp_path, disk):
    data = synth(tmp_path / "data", sites=3, people=600, variants=300)
    with ExitStack() as stack:
        cluster = Cluster(data, tmp_path / "home/state", NO_ADMISSION, standby=True)
        cluster.undo = stack
        stack.callback(cluster.close)
        yield cluster


def follow_advice(cluster):
    """Runs `local up`, which must fail, and then again with the --ledger that it advises."""
    with pytest.raises(AssertionError, match="network file system") as refusal:
        cluster.up()
    cluster.options["ledger"] = place = Path(re.search(r"--ledger (/\S+)", str(refusal.value))[1])
    cluster.undo.callback(shutil.rmtree, place, ignore_errors=True)
    cluster.undo.callback(cluster.close)
    cluster.up()
    return place


def test_a_new_cluster_is_told_a_ledger_that_works(cluster, disk, tmp_path):
    with disk.fault("statfs", tmp_path / "home", LUSTRE):
        place = follow_advice(cluster)
        cluster.scan(*HEIGHT)
        cofit("ledger", "backup", tmp_path / "home/backup", "--ledger", place)
        words = ("ledger", "restore", tmp_path / "home/backup", "--ledger", tmp_path / "home/new")
        assert "(Lustre)" in cofit(*words, check=False).stderr
    assert not (cluster.state / "ledger").exists() and not (tmp_path / "home/new").exists()


def test_an_existing_clusters_ledgers_move_whole(cluster, disk, tmp_path):
    """The sites lose their copies, so every row must come from the ledger that has moved."""
    cluster.up()
    cluster.wait(scan := cluster.submit(*HEIGHT))
    rows = cluster.results(scan).read_bytes()
    cluster.down()
    for gateway in cluster.nodes(role="gateway"):
        shutil.rmtree(Path(settings_of(cluster.config(gateway["name"]))["history_dir"], "ledger"))
    with disk.fault("statfs", tmp_path / "home", NFS):
        place = follow_advice(cluster)
        assert cluster.results(scan).read_bytes() == rows
        standby = settings_of(cluster.config("coordinator-2"))["ledger"]
        assert standby == str(place / "coordinator-2")
        cluster.down()
        cluster.up()


def test_a_coordinator_refuses_until_its_ledger_is_copied(cluster, disk, tmp_path):
    cluster.options["coordinators"] = 1
    cluster.up()
    cluster.wait(scan := cluster.submit(*HEIGHT))
    rows, config = cluster.results(scan).read_bytes(), cluster.config(COORDINATOR)
    stop_coordinator(cluster)
    with disk.fault("statfs", tmp_path / "home", NFS):
        for words in [("coordinator", "--config", config), ("doctor", config)]:
            done = cofit(*words, check=False, timeout=60)
            assert done.returncode and "network file system (NFS)" in done.stdout + done.stderr
        amend(config, ledger=shutil.copytree(cluster.state / "ledger", tmp_path / "local"))
        cluster.start(COORDINATOR)
        assert cluster.results(scan).read_bytes() == rows


def test_a_quota_is_a_full_disk(cluster, disk):
    cluster.options["coordinators"] = 1
    cluster.up()
    cluster.wait(scan := cluster.submit(*HEIGHT))
    with disk.fault("quota", "ledger.sqlite"):
        submit = lambda: cluster.run("scan", "submit", "--pheno", "disease", check=False)
        # The write-ahead log may have room for a few more.
        refused = next(done for _ in range(50) if (done := submit()).returncode)
        assert "disk is full" in refused.stderr and "quota" in refused.stderr
        cluster.results(scan)
    cluster.scan("--pheno", "age")
