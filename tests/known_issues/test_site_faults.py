"""A fault costs a scan no more than its timeout, and the scan's status names that fault.

A slow machine can change which of two events comes first, so these tests are not strict.
"""

import json
import re
import signal
import time
from pathlib import Path

from e2e.cluster import until
from faults.rig import signal_all
from faults.test_lost_time import reads_hang

from .marker import inconclusive, known_issue, require
from .study import Study
from .support import (
    COORDINATOR,
    DISEASE,
    HEIGHT,
    answers_soon,
    finish,
    ledger_helpers,
    restart_with_clock,
    soon,
    state,
)

GATEWAY, SECOND_COORDINATOR = "site02-gateway", "coordinator-2"


def reason(cluster, scan):
    """Why the scan waits or has ended. It is empty while no coordinator answers."""
    done = cluster.run("scan", "status", scan, "--json", check=False)
    return "" if done.returncode else json.loads(done.stdout)["reason"] or ""


def wait_until_running(cluster, coordinator, scan):
    until(lambda: f"running scan={scan}" in cluster.log(coordinator), "the scan to run")


@known_issue("a coordinator judges a request's deadline by its own clock", strict=False)
def test_a_coordinators_wrong_clock_does_not_fail_a_scan(start):
    cluster = start()
    restart_with_clock(cluster, COORDINATOR, "+60d")
    submitted = cluster.run("scan", "submit", *HEIGHT, check=False)
    if submitted.returncode:
        return
    scan = submitted.stdout.split()[0]
    require(not soon(lambda: state(cluster, scan) == "failed"), reason(cluster, scan))


@known_issue("a site reports an expired request as a failed check", strict=False)
def test_a_scan_waits_for_a_site_whose_clock_is_wrong(start):
    cluster = start()
    restart_with_clock(cluster, GATEWAY, "+60d")
    scan = cluster.submit(*HEIGHT)
    require(not soon(lambda: state(cluster, scan) == "incomplete", 20), reason(cluster, scan))


@known_issue("a disk error that is a link's first message is not noted", strict=False)
def test_a_sites_full_disk_is_still_named_when_the_scan_gives_up(start_rig):
    rig = start_rig(variants=200, small_disks=[GATEWAY])
    finish(rig.cluster, *HEIGHT)
    with rig.full(GATEWAY):
        status = rig.cluster.outcome(rig.cluster.submit(*DISEASE, "--site-timeout", "12s"))
    require("disk" in (status["reason"] or ""), status["reason"])


@known_issue("only an append clears a coordinator's last error of the ledger", strict=False)
def test_a_status_does_not_name_a_fault_of_the_ledger_that_has_passed(start_rig):
    rig = start_rig(variants=200, small_disks=["ledger"], coordinators=2)
    cluster = rig.cluster
    with rig.dead(COORDINATOR):
        until(lambda: answers_soon(cluster, "scan", "list"), "the second coordinator to answer")
        cluster.kill(GATEWAY)
        scan = cluster.submit(*HEIGHT)
        wait_until_running(cluster, SECOND_COORDINATOR, scan)
    until(lambda: "site02" in reason(cluster, scan), "the status to name the site")
    with rig.full("ledger"):
        if not soon(lambda: "full" in reason(cluster, scan)):
            inconclusive("the first coordinator did not meet the full disk")
        time.sleep(6)  # The coordinator that only stands by must try for the lease meanwhile.
    require(soon(lambda: "site02" in reason(cluster, scan)), reason(cluster, scan))


@known_issue("a scan that waits for a slot has no driver, and so no clock", strict=False)
def test_the_scans_beyond_the_running_slots_wait_only_one_timeout(start, tmp_path):
    study, traits = Study(tmp_path, sites=3), [f"y{k}" for k in range(34)]
    study.table = study.table.assign(**{trait: study.normal() for trait in traits})
    cluster = start(study.write())

    def ended():
        scans = json.loads(cluster.run("scan", "list", "--json").stdout)["scans"]
        return sum(scan["state"] == "incomplete" for scan in scans)

    cluster.kill("b-gateway")
    cluster.run("scan", "submit", "--pheno", *traits, "--site-timeout", "10s")
    until(ended, "the first timeout", interval_s=0.2)
    require(soon(lambda: ended() == len(traits), 5), "some scans wait for a second timeout")


@known_issue("a coordinator renews its leases although it cannot read the ledger", strict=False)
def test_a_coordinator_whose_reads_hang_gives_up_its_scan(start, undo):
    def written(pid):
        if not (counts := Path(f"/proc/{pid}/io")).exists():
            inconclusive("this system does not tell which helper writes")
        return int(counts.read_text().split("write_bytes: ")[1].split()[0])

    cluster = start(coordinators=2)
    cluster.kill(SECOND_COORDINATOR)
    finish(cluster, *HEIGHT)
    cluster.kill(GATEWAY)
    scan = cluster.submit(*DISEASE)
    wait_until_running(cluster, COORDINATOR, scan)
    reader = [min(ledger_helpers(cluster, COORDINATOR), key=written)]
    undo.callback(signal_all, reader, signal.SIGCONT)
    signal_all(reader, signal.SIGSTOP)
    cluster.start(SECOND_COORDINATOR)
    cluster.start(GATEWAY)
    has_moved = soon(lambda: f"running scan={scan}" in cluster.log(SECOND_COORDINATOR), 20)
    require(has_moved, "the sound coordinator does not get the scan")


@known_issue("between another site's restarts, a hang looks like a slow round", strict=False)
def test_a_hung_site_is_lost_before_one_that_restarts(start_rig):
    rig = start_rig(variants=200)
    finish(rig.cluster, *HEIGHT)
    with reads_hang(rig, "site01"), rig.crash_looping(GATEWAY, life_s=1):
        status = rig.cluster.outcome(rig.cluster.submit(*DISEASE, "--site-timeout", "8s"))
    require("site site01" in status["reason"].split("(")[0], status["reason"])


@known_issue("a paused helper keeps the embedded ledger's write lock", strict=False)
def test_a_coordinator_that_is_frozen_in_a_commit_does_not_block_the_other(start, undo):
    cluster = start(coordinators=2)
    finish(cluster, *HEIGHT)
    helpers = ledger_helpers(cluster, SECOND_COORDINATOR)
    frozen = [*helpers, cluster.node(name=SECOND_COORDINATOR)["pid"]]
    undo.callback(signal_all, frozen, signal.SIGCONT)

    def is_paused_in_a_commit():
        signal_all(helpers, signal.SIGSTOP)
        time.sleep(0.001)
        locks = Path("/proc/locks").read_text()
        # SQLite's write lock is byte 120 of the file that indexes the log.
        if any(re.search(rf" WRITE {pid} .* 120 120\n", locks) for pid in helpers):
            return True
        signal_all(helpers, signal.SIGCONT)

    try:
        until(is_paused_in_a_commit, "a commit", timeout=20, interval_s=0.0005)
    except (AssertionError, FileNotFoundError):
        inconclusive("no pause fell within a commit")
    signal_all(frozen, signal.SIGSTOP)
    require(answers_soon(cluster, "scan", "submit", *DISEASE, seconds=15), "no scan is taken")
