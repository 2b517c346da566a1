"""A scan that cannot go on says why, and only the site at fault is charged for it."""

import math
import re
import subprocess
import time
from contextlib import contextmanager
from shutil import copy, copytree, ignore_patterns

from e2e.cluster import COFIT, audit_files, cofit, until
from e2e.ports import free_port
from e2e.settings import amend

from .stages import LINEAR, LOGISTIC, REDUCE, REFUSE, TIMEOUT_S, ended, export, status, submit

EVERYONE, FIRST_GROUP = "site01,site02,site03,site04,site05,site06", "site01,site02,site03"


def reason_matches(rig, scan, pattern):
    """Waits until the scan's reason matches, and returns that status."""

    def matching():
        now = status(rig, scan)
        return re.search(pattern, now["reason"] or "") and now

    return until(matching, f"the reason {pattern!r}")


class TestFlapping:
    """site01 is slow but always there, and site05's gateway keeps restarting."""

    @contextmanager
    def slow_beside_flapping(self, rig, *arguments):
        rig.network.links["site01"].bytes_per_s = 4000
        with rig.crash_looping("site05-gateway", life_s=1.5):
            yield submit(rig, *LOGISTIC, *arguments)
        rig.network.links["site01"].bytes_per_s = math.inf

    def test_the_slow_site_is_never_the_one_that_is_lost(self, rig):
        with self.slow_beside_flapping(rig, *REFUSE) as scan:
            stopped = ended(rig, scan)
        assert "site05 keeps reconnecting" in stopped["reason"]
        assert "site01" not in stopped["reason"]
        rig.check()

    def test_no_row_is_published_without_the_slow_site(self, rig):
        with self.slow_beside_flapping(rig, *REDUCE) as scan:
            time.sleep(3 * TIMEOUT_S)
        ended(rig, scan)
        assert export(rig, scan).site_sets <= {EVERYONE, FIRST_GROUP}
        rig.check()


def test_the_timeout_runs_out_although_the_coordinator_keeps_restarting(rig):
    with rig.dead("site05-gateway"):
        scan = submit(rig, *LINEAR, *REFUSE)
        assert reason_matches(rig, scan, "site05 is not connected")["waiting_for"] == "site05"
        for _ in range(12):
            time.sleep(0.7 * TIMEOUT_S)
            rig.restart("coordinator-1")
            if status(rig, scan)["state"] == "incomplete":
                break
        else:
            raise AssertionError("each restart began the timeout again")
    rig.check()


def test_a_duplicate_gateway_is_named_and_stops_nothing(rig, tmp_path):
    settings = rig.cluster.config("site02-gateway")
    duplicate = settings.with_name("duplicate.toml")
    copy(settings, duplicate)
    # The gateway runs, so a temporary file may vanish during the copy.
    disk = tmp_path / "disk"
    copytree(rig.disk("site02-gateway"), disk, ignore=ignore_patterns("*.partial"))
    amend(duplicate, listen=f"127.0.0.1:{free_port()}", state_dir=disk)
    with open(tmp_path / "log", "w") as log, rig.fault("duplicate gateway", ["site02"]):
        process = subprocess.Popen([COFIT, "gateway", "--config", duplicate], stderr=log)
        try:
            until(lambda: "duplicate" in (tmp_path / "log").read_text(), "the duplicate's error")
            until(lambda: "duplicate" in rig.log("site02-gateway"), "the original's error")
            with rig.paused("site05-worker-1"):
                scan = submit(rig, *LINEAR)
                notice = "two gateways are using the key of site site02"
                until(lambda: notice in str(status(rig, scan)["notices"]), "the notice")
            assert rig.client.wait(scan)
        finally:
            process.kill()
            process.wait()
    rig.check()


def test_a_store_beyond_repair_is_named_and_the_scan_goes_on_once_it_is_restored(rig):
    store = max((rig.disk("site03-gateway") / "store").iterdir(), key=lambda f: f.stat().st_size)
    sound = store.read_bytes()
    inputs = next((rig.data / "sites/site03").glob("genotypes.*"))
    # The gateway then has no files from which to import the damaged chunks again.
    with rig.dead("site03-gateway"):
        amend(rig.cluster.config("site03-gateway"), files=[inputs.with_name("removed.pgen")])
    with rig.fault("damaged store", ["site03"]), open(store, "r+b", buffering=0) as file:
        file.seek(len(sound) // 2)
        file.write(bytes(len(sound) // 10))
        scan = submit(rig, *LINEAR)
        stuck = reason_matches(rig, scan, r"site03 declined: chunk \d+ of its genotype store")
        assert stuck["state"] == "running" and stuck["seconds_left"] is None
        file.seek(0)
        file.write(sound)
    assert rig.client.wait(scan)
    rig.check()


def test_a_site_without_workers_is_the_reason_of_running_and_queued_scans(rig):
    with rig.dead("site04-worker-1"):
        scans = [submit(rig, *LINEAR) for _ in range(2)]
        for scan in scans:
            assert reason_matches(rig, scan, "site04 has no workers")["seconds_left"] is None
    assert all(map(rig.client.wait, scans))
    assert [status(rig, scan)["reason"] for scan in scans] == [None, None]
    rig.check()


def test_nothing_goes_unrecorded_when_the_audit_log_is_moved_away(rig, tmp_path):
    assert rig.client.wait(submit(rig, *LINEAR))
    audit = rig.disk("site01-gateway") / "audit"
    before = len(audit_files(audit.parent))
    rig.restart("site01-gateway")
    until(lambda: len(audit_files(audit.parent)) > before, "a new open file")
    moved = audit.rename(audit.with_name("moved"))
    scan = submit(rig, *LINEAR)
    assert rig.client.wait(scan)
    with rig.dead("site01-gateway"):
        assert any(f"scan {scan}" in log.read_text() for log in audit_files(audit.parent))
        last_hash = re.search(r"hash is (\w+)", cofit("audit", "check", moved).stdout)[1]
        assert f"ended in {last_hash}" in cofit("audit", "check", audit).stdout

        day = max(copytree(moved, tmp_path / "edited").iterdir())
        day.write_text(day.read_text().replace("sent round 1:", "sent round 2:", 1))
        checked = cofit("audit", "check", day.parent, check=False)
        assert checked.returncode != 0 and "was changed" in checked.stderr
    rig.check()
