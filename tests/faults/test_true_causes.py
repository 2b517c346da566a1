"""A wrong clock, a full disk or a hung read costs only time, and the status names what is wrong."""

import json
import os
import re
import shutil
import signal
import subprocess
import time
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest
from e2e.cluster import (
    COFIT,
    NO_ADMISSION,
    Cluster,
    audit_files,
    cofit,
    paused,
    processes_under,
    synth,
    until,
)
from e2e.settings import give_room_for_32_scans

from .failing_disk import FailingDisk
from .rig import repeating, signal_all
from .test_blocking import file_system_hangs

FIRST, SECOND, GATEWAY = "coordinator-1", "coordinator-2", "site02-gateway"
HEIGHT, DISEASE = ("--pheno", "height"), ("--pheno", "disease")


@pytest.fixture(scope="module")
def data(tmp_path_factory):
    return synth(tmp_path_factory.mktemp("causes") / "data", sites=3, people=1500, variants=200)


@pytest.fixture
def cluster(data, tmp_path):
    with Cluster(data, tmp_path / "state") as cluster:
        yield cluster


def reason(cluster, scan):
    """Why the scan waits or has ended. It is empty while no coordinator answers."""
    done = cluster.run("scan", "status", scan, "--json", check=False)
    return json.loads(done.stdout).get("reason") or ""


def restart_with_clock(cluster, name, offset):
    """Restarts a node with a wall clock that is off, as by "+60d". Returns a function that sets it."""

    def set_clock(offset):
        (cluster.state / "clock.new").write_text(f"{offset}\n")
        (cluster.state / "clock.new").rename(cluster.state / "clock")

    set_clock(offset)
    (library,) = Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1")
    faked = {"LD_PRELOAD": str(library), "FAKETIME_TIMESTAMP_FILE": str(cluster.state / "clock")}
    faked["FAKETIME_CACHE_DURATION"] = "1"
    spared = {"FAKETIME_DONT_FAKE_MONOTONIC": "1", "NO_FAKE_STAT": "1"}
    cluster.kill(name)
    cofit("local", "start", "--state", cluster.state, name, env=os.environ | faked | spared)
    return set_clock


def wait_until_running(cluster, coordinator, scan):
    until(lambda: f"running scan={scan}" in cluster.log(coordinator), "the scan to run")


def test_a_coordinators_wrong_clock_does_not_fail_a_scan(cluster):
    restart_with_clock(cluster, FIRST, "+60d")
    cluster.wait(cluster.submit(*HEIGHT))


@pytest.mark.parametrize("policy", ["standard", "none"])
def test_a_scan_waits_for_a_site_whose_clock_is_wrong(data, tmp_path, policy):
    with Cluster(data, tmp_path / "state", policy=policy) as cluster:
        set_clock = restart_with_clock(cluster, GATEWAY, "+60d")
        scan = cluster.submit(*HEIGHT)
        names_it = lambda: re.search("site02 declined.*clocks", reason(cluster, scan))
        until(names_it, "the status to name the site and the clocks")
        set_clock("+0")
        cluster.wait(scan)


def test_scans_that_are_queued_behind_a_declined_admission_name_the_site(cluster):
    give_room_for_32_scans(cluster)
    restart_with_clock(cluster, GATEWAY, "+60d")
    # These are more than the slots and the 64 declined scans that need none.
    *_, last = [cluster.submit(*HEIGHT) for _ in range(100)]
    until(lambda: "site02 declined" in reason(cluster, last), "the status to name the site")
    assert f"running scan={last}" not in cluster.log(FIRST)


def test_a_start_with_a_wrong_clock_keeps_a_running_scans_columns(cluster):
    cluster.wait(cluster.submit(*DISEASE))
    columns = Path(cluster.node(name=GATEWAY)["state_dir"]) / "columns"
    with paused(cluster.node(name="site01-worker-1")["pid"]):
        scan = cluster.submit(*HEIGHT)
        until(lambda: cluster.scan_status(scan)["people"], "the plan")
        kept = {path: path.stat().st_mtime_ns for path in columns.glob(f"{scan}*")}
        before = len(audit_files(columns.parent))
        restart_with_clock(cluster, GATEWAY, "+60d")
        audit = lambda: audit_files(columns.parent)
        until(
            lambda: len(audit()) > before and "is an epoch" in audit()[-1].read_text(), "new work"
        )
        assert kept and kept == {path: path.stat().st_mtime_ns for path in kept}


def test_an_expired_request_fails_alone(cluster):
    cluster.kill(GATEWAY)
    late, timely = cluster.submit(*HEIGHT, "--expires-in", "1s"), cluster.submit(*DISEASE)
    time.sleep(2.1)
    cluster.start(GATEWAY)
    status = cluster.outcome(late)
    assert status["state"] == "failed" and "expired" in status["reason"]
    cluster.wait(timely)


@pytest.mark.parametrize("folder", [f"state/{GATEWAY}", "archive/site02"])
def test_a_site_that_loses_a_folder_remembers_that_a_request_came_in_time(data, tmp_path, folder):
    data = shutil.copytree(data, tmp_path / "data")
    with Cluster(data, tmp_path / "state") as cluster:
        cluster.wait(cluster.submit(*HEIGHT))
        (data / "sites/site01/withdrawn.txt").write_text("s1p3\n")
        scan = cluster.submit(*HEIGHT, "--expires-in", "10m")
        assert cluster.outcome(scan)["state"] == "held"
        cluster.kill("site02-worker-1")
        cluster.kill(GATEWAY)
        shutil.rmtree(cluster.state / folder)
        cluster.start(GATEWAY)
        # By this clock the scan's request has expired, and a rebuild's has not.
        restart_with_clock(cluster, GATEWAY, "+20m")
        cluster.start("site02-worker-1")
        rebuild = lambda: cluster.as_approver("history", "rebuild", check=False).returncode == 0
        until(rebuild, "a rebuild")
        until(lambda: cluster.scan_status(scan)["state"] != "held", "the scan to be checked again")
        cluster.wait(scan)


def test_a_sites_full_disk_is_still_named_when_the_scan_gives_up(new_rig):
    rig = new_rig(small_disks=[GATEWAY], old_disks=False)
    rig.cluster.wait(rig.cluster.submit(*HEIGHT))
    with rig.full(GATEWAY):
        status = rig.cluster.outcome(rig.cluster.submit(*DISEASE, "--site-timeout", "12s"))
    assert "disk" in status["reason"]


def test_a_coordinator_that_restarts_on_a_full_disk_serves_results(new_rig, tmp_path):
    rig = new_rig(small_disks=["ledger"], old_disks=False)
    rig.cluster.wait(scan := rig.cluster.submit(*HEIGHT))
    rows = rig.cluster.results(scan).read_bytes()
    rig.cluster.down()
    with rig.full("ledger"):
        for name in rig.nodes:
            rig.cluster.start(name)
        assert rig.cluster.results(scan, tmp_path / "again.tsv").read_bytes() == rows


def test_a_second_coordinator_that_is_behind_on_a_full_disk_serves_results(new_rig, tmp_path):
    rig = new_rig(small_disks=["ledger"], old_disks=False, coordinators=2)
    cluster, again = rig.cluster, tmp_path / "again.tsv"
    with ExitStack() as undo:
        with rig.paused(SECOND):
            cluster.wait(scan := cluster.submit(*HEIGHT))
            rows = cluster.results(scan).read_bytes()
            cluster.kill(FIRST)
            undo.enter_context(rig.full("ledger"))
        export = ("scan", "results", scan, "--out", again)
        until(lambda: not cluster.run(*export, check=False).returncode, "the other's answer")
    assert again.read_bytes() == rows


def test_a_status_does_not_name_a_fault_of_the_ledger_that_has_passed(new_rig):
    rig = new_rig(small_disks=["ledger"], old_disks=False, coordinators=2)
    cluster = rig.cluster
    with rig.dead(FIRST):
        until(lambda: not cluster.run("scan", "list", check=False).returncode, "the other's answer")
        cluster.kill(GATEWAY)
        scan = cluster.submit(*HEIGHT)
        wait_until_running(cluster, SECOND, scan)
    until(lambda: "site02" in reason(cluster, scan), "the status to name the site")
    with rig.full("ledger"):
        until(lambda: "full" in reason(cluster, scan), "the status to name the full disk")
    until(lambda: "site02" in reason(cluster, scan), "the status to name the site again")


def test_a_coordinator_whose_reads_hang_gives_up_its_scan(data, tmp_path):
    def is_child(pid):
        with suppress(OSError):
            return f"\nPPid:\t{parent}\n" in Path(f"/proc/{pid}/status").read_text()

    def written(pid):
        try:
            counts = Path(f"/proc/{pid}/io").read_text()
        except (FileNotFoundError, ProcessLookupError):
            return 0
        return int(counts.split("write_bytes: ")[1].split()[0])

    with Cluster(data, tmp_path / "state", NO_ADMISSION, coordinators=2) as cluster:
        cluster.kill(SECOND)
        cluster.wait(cluster.submit(*HEIGHT))
        cluster.kill(GATEWAY)
        wait_until_running(cluster, FIRST, scan := cluster.submit(*DISEASE))
        parent = cluster.node(name=FIRST)["pid"]
        helpers = list(filter(is_child, processes_under(cluster.state / "ledger")))
        if not any(map(written, helpers)):
            pytest.skip("this system does not tell which helper writes")
        reader = [min(helpers, key=written)]
        signal_all(reader, signal.SIGSTOP)
        try:
            cluster.start(SECOND)
            cluster.start(GATEWAY)
            # The lease lasts 10 s. A helper that hangs is replaced only after two minutes.
            moved = lambda: f"running scan={scan}" in cluster.log(SECOND)
            until(moved, "the other coordinator to take the scan", timeout=100)
        finally:
            signal_all(reader, signal.SIGCONT)


def test_a_rebuild_names_a_site_that_hangs(cluster, tmp_path):
    cluster.wait(cluster.submit(*HEIGHT))
    path, said = cluster.data / "sites/site02/phenotypes.tsv", tmp_path / "said"
    aside = shutil.copy2(path, tmp_path / "aside")
    command = [COFIT, "history", "rebuild", "--profile", cluster.state / "approver.toml"]
    with file_system_hangs(path, tmp_path / "mount"), open(said, "w") as stderr:
        rebuild = subprocess.Popen(command, stderr=stderr)
        try:
            until(lambda: "site02" in said.read_text(), "the site to be named", timeout=120)
            assert "waiting for site site02" in said.read_text() and rebuild.poll() is None
        finally:
            rebuild.kill()
            rebuild.wait()
            os.replace(aside, path)


def test_a_freeze_names_a_stopped_site_before_it_gives_up(cluster):
    cluster.kill(GATEWAY)
    words = ("freeze", "--variants", cluster.state / "variants.tsv", "--profile", cluster.profile)
    with subprocess.Popen([COFIT, *words], stderr=subprocess.PIPE, text=True) as freeze:
        said = next((line for line in freeze.stderr if "site02" in line), "")
        freeze.kill()
    assert "waiting for site site02" in said


def test_a_gateway_whose_read_hangs_is_lost_before_one_that_restarts(data, tmp_path):
    def restart():
        cluster.kill(GATEWAY)
        cluster.start(GATEWAY)
        time.sleep(1)

    data = shutil.copytree(data, tmp_path / "data")
    with (
        Cluster(data, tmp_path / "state") as cluster,
        file_system_hangs(data / "sites/site01/phenotypes.tsv", tmp_path / "mount"),
        repeating(restart),
    ):
        status = cluster.outcome(cluster.submit(*HEIGHT, "--site-timeout", "20s"))
    assert status["reason"].startswith("site site01 did not respond"), status["reason"]


def test_a_disk_that_hangs_in_a_sync_is_named(cluster, tmp_path):
    disk = FailingDisk(tmp_path)
    disk.restart(cluster, GATEWAY)
    cluster.scan(*HEIGHT)
    with disk.fault("sync", "/audit.open", 75_000):
        scan = cluster.submit(*DISEASE)
        until(lambda: "disk of site site02" in reason(cluster, scan), "the disk to be named")
    cluster.wait(scan)
