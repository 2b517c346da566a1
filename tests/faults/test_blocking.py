"""One job or one bad link holds up no other work, and a client reaches a sound coordinator."""

import ctypes
import json
import os
import re
import signal
import sqlite3
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress
from datetime import datetime
from itertools import combinations
from pathlib import Path

import pytest
from e2e.cluster import (
    COFIT,
    HANG_TIMEOUT_S,
    NO_ADMISSION,
    SMALL_GROUPS,
    Cluster,
    audit_files,
    pause,
    paused,
    processes_under,
    synth,
    until,
)
from e2e.settings import give_room_for_32_scans

from .rig import signal_all
from .stages import LOGISTIC, export, submit

COORDINATOR, HEIGHT = "coordinator-1", ("--pheno", "height")
BUSY = "it has too many such jobs"


def audit_log(cluster, site):
    days = audit_files(cluster.node(name=f"{site}-gateway")["state_dir"])
    return "".join(day.read_text() for day in days)


@contextmanager
def background(cluster, *words, **options):
    """Runs a command of the analyst, and kills it when the block ends."""
    with subprocess.Popen([COFIT, *words, "--profile", cluster.profile], **options) as process:
        try:
            yield process
        finally:
            process.kill()


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("blocking")
    data = synth(folder / "data", sites=3, people=1500, variants=200)
    with Cluster(data, folder / "state", NO_ADMISSION) as cluster:
        yield cluster


def test_waiting_by_a_prefix_outlasts_an_outage(cluster, tmp_path):
    scan, said = cluster.submit(*HEIGHT), tmp_path / "stderr"
    cluster.kill(COORDINATOR)
    with open(said, "w") as log, background(cluster, "scan", "wait", scan[:6], stderr=log) as wait:
        # The notice comes when the retries have run out, which ends any other command.
        until(lambda: "still trying" in said.read_text() or wait.poll(), "the retries to run out")
        cluster.start(COORDINATOR)
        assert wait.wait(HANG_TIMEOUT_S) == 0, said.read_text()


def test_a_look_up_and_a_timeout_do_not_wait_for_a_slot(cluster):
    def logged_at(event, scan):
        found = re.search(rf"^(\S+) .*{event} scan={scan}", cluster.log(COORDINATOR), re.M)
        return found and datetime.fromisoformat(found[1])

    give_room_for_32_scans(cluster)
    cluster.kill("site02-gateway")
    # These keep their slots for hours, so the next scan never gets one.
    long = [cluster.submit(*HEIGHT) for _ in range(32)]
    queued = cluster.submit(*HEIGHT, "--site-timeout", "16s")
    look_up = cluster.submit(*HEIGHT, "--chr", "22", "--site-timeout", "20s")
    # A timeout gives any scan a driver, so only a patient look-up shows that it needs no slot.
    patient = cluster.submit(*HEIGHT, "--chr", "22")
    until(lambda: logged_at("running", patient), "the look-up to start")
    assert cluster.outcome(look_up)["state"] == "incomplete"
    # The queued scan ends by its own timeout, while the others keep every slot.
    assert "site site02 did not respond" in cluster.outcome(queued)["reason"]
    assert all(cluster.scan_status(scan)["state"] == "queued" for scan in long)
    # It has waited out its timeout before it gets a driver, which gives the site only a moment more.
    until(lambda: logged_at("ended", queued), "the log to have its end")
    assert (logged_at("ended", queued) - logged_at("running", queued)).total_seconds() < 13
    cluster.start("site02-gateway")
    cluster.run("scan", "wait", *long, patient)
    cluster.run("scan", "resume", queued)
    cluster.run("scan", "wait", queued)


def test_a_scan_that_has_lost_its_slot_blames_only_the_sites_that_are_still_away(tmp_path):
    def has_recorded_wait():
        location = f"file:{cluster.state}/ledger/ledger.sqlite?mode=ro"
        with closing(sqlite3.connect(location, uri=True, timeout=HANG_TIMEOUT_S)) as ledger:
            query = "SELECT 1 FROM entries WHERE instr(body, ?) AND instr(body, ?)"
            return ledger.execute(query, [scan.encode(), b"site02"]).fetchone()

    def blamed():
        return set(re.findall(r"site\d+", cluster.scan_status(scan)["reason"] or ""))

    data = synth(tmp_path / "data", sites=3, people=1500, variants=200)
    with Cluster(data, tmp_path / "state", NO_ADMISSION, workers=1) as cluster:
        give_room_for_32_scans(cluster)
        cluster.kill("site02-worker-1")
        cluster.kill("site03-worker-1")
        scan = cluster.submit(*HEIGHT)
        until(has_recorded_wait, "the scan to record its wait")
        cluster.run("scan", "prioritise", scan, "-1")
        # These keep every slot for as long as site03 has no worker.
        for _ in range(32):
            cluster.submit(*HEIGHT)
        until(lambda: blamed() == {"site02", "site03"}, "the status to name both sites")
        cluster.start("site02-worker-1")
        until(lambda: blamed() == {"site03"}, "the status to name only site03")


def test_every_command_leaves_a_coordinator_that_cannot_read_the_ledger(tmp_path):
    def is_helper(pid):
        with suppress(OSError):
            return f"\nPPid:\t{coordinator}\n" in Path(f"/proc/{pid}/status").read_text()

    def pause_between_commits():
        """A helper that is paused within a commit would block both coordinators."""
        for pid in helpers:
            pause(pid)
        if is_ledger_free(cluster):
            return True
        signal_all(helpers, signal.SIGCONT)

    data = synth(tmp_path / "data", sites=3, people=1500, variants=200)
    with Cluster(data, tmp_path / "state", NO_ADMISSION, coordinators=2) as cluster:
        cluster.wait(scan := cluster.submit(*HEIGHT))
        coordinator = cluster.node(name=COORDINATOR)["pid"]
        helpers = list(filter(is_helper, processes_under(cluster.state / "ledger")))
        assert helpers
        until(pause_between_commits, "a pause between two commits")
        commands = [
            ("scan", "list"),
            ("scan", "wait", scan[:6]),
            ("scan", "cancel", scan),
            ("scan", "submit", *HEIGHT),
            ("traits",),
        ]
        with ThreadPoolExecutor(len(commands)) as pool:
            listed, *_ = pool.map(lambda words: cluster.run(*words), commands)
        assert scan in listed.stdout


def is_ledger_free(cluster):
    """Whether the embedded ledger's write lock can be had within a second."""
    with closing(sqlite3.connect(cluster.state / "ledger/ledger.sqlite", timeout=1)) as ledger:
        try:
            ledger.execute("BEGIN IMMEDIATE")
        except sqlite3.OperationalError:
            return False
        return True


@contextmanager
def file_system_hangs(file, mount):
    """Puts a file on a FUSE file system that nobody serves, as when a file server has stopped."""
    libc = ctypes.CDLL(None)
    mount.mkdir()
    try:
        device = os.open("/dev/fuse", os.O_RDWR)
    except OSError:
        pytest.skip("a file system that hangs needs /dev/fuse")
    options = f"fd={device},rootmode=40000,user_id={os.getuid()},group_id={os.getgid()}"
    try:
        if libc.mount(b"none", bytes(mount), b"fuse", 0, options.encode()):
            pytest.skip("a file system that hangs needs the right to mount one")
        file.unlink()
        file.symlink_to(mount / file.name)
        yield
    finally:
        os.close(device)
        libc.umount2(bytes(mount), 2)  # This is MNT_DETACH.


def test_a_hung_file_system_stops_neither_the_traits_nor_the_scans_of_other_sites(tmp_path):
    def lists_begun():
        return audit_log(cluster, "site01").count("is the list of traits")

    data = synth(tmp_path / "data", sites=6, people=3000, variants=200)
    with Cluster(data, tmp_path / "state", NO_ADMISSION) as cluster:
        sound, other = sorted(cluster.status()["groups"])
        assert "site01" in sound
        with file_system_hangs(data / "sites" / other[0] / "phenotypes.tsv", tmp_path / "mount"):
            for _ in range(16):
                before = lists_begun()
                with background(cluster, "traits"):
                    until(lambda: lists_begun() > before, "the list to begin", interval_s=0.1)
            cluster.wait(cluster.submit(*HEIGHT, "--sites", ",".join(sound)))
            listed = json.loads(cluster.run("traits", "--json").stdout)
        assert listed["absent_sites"] == other
        assert "height" in [trait["name"] for trait in listed["traits"]]
        assert BUSY not in audit_log(cluster, "site01")


def test_a_scan_leaves_a_coordinator_whose_link_to_one_site_keeps_breaking(new_rig):
    rig = new_rig(coordinators=2)
    with rig.fault("large messages break a link", ["site01"]):
        with paused(rig.cluster.node(name="site02-worker-1")["pid"]):
            scan = submit(rig, *LOGISTIC, "--on-site-loss", "reduce", "--site-timeout", "4m")
            rig.network.narrow.append(("site01", rig.holder(scan), "up"))
        assert rig.client.wait(scan)
        assert export(rig, scan).site_sets == {",".join(sorted(rig.sites))}
        rig.network.narrow.clear()
    rig.check()


def test_a_cancelled_and_resumed_scan_still_checks_the_sites(tmp_path):
    error, worker = {"site-error": "site02:minor-as-alt"}, "site01-worker-1"
    data = synth(tmp_path / "data", sites=6, people=3000, variants=20_000, **error)
    with Cluster(data, tmp_path / "state", NO_ADMISSION) as cluster:
        with paused(cluster.node(name=worker)["pid"]):
            scan = cluster.submit(*HEIGHT, "--covar", "age,sex", "--site-intercepts")
            cluster.hold_midway(scan, worker)
            cluster.run("scan", "cancel", scan)
        cluster.run("scan", "resume", scan)
        status = cluster.outcome(scan)
    assert status["state"] == "complete"
    assert any("site02" in notice for notice in status["notices"]), status["notices"]
    assert not any("restarted" in notice for notice in status["notices"])


def test_scans_on_more_site_sets_than_a_gateway_admits_at_once_all_complete(tmp_path):
    data = synth(tmp_path / "data", sites=18, people=9000, variants=50)
    with Cluster(data, tmp_path / "state", SMALL_GROUPS, workers=1) as cluster:
        first, *others = sorted(cluster.status()["groups"])
        sets = [sum(some, first) for count in (2, 3) for some in combinations(others, count)]
        with paused(cluster.node(name=f"{first[0]}-gateway")["pid"]):
            scans = [cluster.submit(*HEIGHT, "--sites", ",".join(sites)) for sites in sets]
        assert [cluster.outcome(scan)["state"] for scan in scans] == ["complete"] * 20
        assert any(BUSY in audit_log(cluster, site) for site in first)
