"""A coordinator with a database of its own takes over when the leader is gone."""

import shutil
import signal
import sqlite3
import subprocess
from contextlib import ExitStack, closing, suppress

import pytest
from e2e.cluster import COFIT, NO_ADMISSION, cofit, pause, paused, synth, until
from e2e.settings import amend, settings_of

from .network import Network
from .rig import Rig
from .test_export_files import mounted
from .test_rollbacks import DISEASE, HEIGHT, HUB, Consortium

STANDBY = "coordinator-2"


@pytest.fixture
def cluster(tmp_path):
    data = synth(tmp_path / "data", sites=3, people=900, variants=200)
    with Consortium(data, tmp_path / "state", NO_ADMISSION, standby=True) as cluster:
        cluster.kill(STANDBY)  # So the first leads, however slowly it has started.
        cluster.finish(*HEIGHT)
        cluster.start(STANDBY)
        yield cluster


def test_it_finishes_the_scans_of_a_destroyed_leader_and_serves_the_same_rows(cluster):
    rows = cluster.unseen_rows(done := cluster.finish(*HEIGHT))
    with paused(cluster.node(name="site01-worker-1")["pid"]):
        unfinished = cluster.submit(*DISEASE)
        cluster.kill(HUB)
    cluster.wait(unfinished)
    assert cluster.results(done).read_bytes() == rows

    later = cluster.unseen_rows(unfinished)
    cluster.kill(STANDBY)
    shutil.rmtree(cluster.state / "ledger")
    cluster.start(HUB)
    assert cluster.results(unfinished).read_bytes() == later


@pytest.mark.parametrize("is_behind", [True, False], ids=["behind", "up to date"])
def test_with_a_full_disk_it_leaves_the_lead_to_the_other(cluster, tmp_path, is_behind):
    with mounted(tmp_path / "disk", "-t", "tmpfs", "-o", "size=16m", "tmpfs") as disk:
        try:
            cluster.kill(STANDBY)
            scan = cluster.finish(*HEIGHT)
            amend(cluster.config(STANDBY), ledger=disk / "ledger")
            cluster.ledger("restore", cluster.backup(), at=disk / "ledger", check=True)
            starts = cluster.log(STANDBY).count("serving the web page")
            cluster.start(STANDBY)
            until(lambda: cluster.log(STANDBY).count("serving the web page") > starts, "its start")
            with closing(sqlite3.connect(disk / "ledger/ledger.sqlite", timeout=60)) as db:
                db.execute("PRAGMA wal_checkpoint(TRUNCATE)")
            with suppress(OSError):
                (disk / "filler").write_bytes(bytes(16 << 20))
            if is_behind:
                scan = cluster.finish(*DISEASE)
            rows, before = cluster.results(scan).read_bytes(), len(cluster.log(STANDBY))
            cluster.kill(HUB)
            sign = "disk is full" if is_behind else "leads the ledger"
            until(lambda: sign in cluster.log(STANDBY)[before:], "the standby to be elected")
            cluster.start(HUB)
            assert cluster.results(scan).read_bytes() == rows
            submit = lambda: cluster.run("scan", "submit", *DISEASE, check=False).stdout.strip()
            cluster.wait(until(submit, "a coordinator with room"))
        finally:
            cluster.kill(STANDBY)


def test_a_backup_of_a_former_leader_fails_although_its_disk_is_full(cluster, tmp_path):
    with mounted(tmp_path / "disk", "-t", "tmpfs", "-o", "size=16m", "tmpfs") as disk:
        try:
            cluster.stop(STANDBY, HUB)
            shutil.copytree(cluster.state / "ledger", ledger := disk / "ledger")
            amend(cluster.config(HUB), ledger=ledger)
            cluster.start(HUB)
            cluster.finish(*HEIGHT)
            cluster.start(STANDBY)
            with closing(sqlite3.connect(ledger / "ledger.sqlite", timeout=60)) as db:
                db.execute("PRAGMA wal_checkpoint(TRUNCATE)")
            with suppress(OSError):
                (disk / "filler").write_bytes(bytes(16 << 20))
            submit = lambda: cluster.run("scan", "submit", *DISEASE, check=False).stdout.strip()
            cluster.wait(until(submit, "a coordinator with room"))
            back_up = lambda: cluster.ledger("backup", tmp_path / "backup", at=ledger)
            until(lambda: "a standby's database" in back_up().stderr, "the backup to fail")
            assert "a standby's database" in cluster.ledger("check", at=ledger).stderr
        finally:
            cluster.kill(HUB)


def test_the_doctor_fails_while_too_few_sites_count_to_confirm_an_answer(cluster):
    cluster.finish(*HEIGHT)
    cluster.stop(STANDBY, "site03-gateway", "site02-gateway")
    cluster.start("site02-gateway")
    said = lambda: cluster.run("doctor", check=False).stdout
    until(lambda: "not ready: site02,site03" in said(), "the doctor to name both sites")
    cluster.start("site03-gateway")
    cluster.run("scan", "list")


def test_a_backup_of_a_former_leader_fails_until_it_leads_again(cluster, tmp_path):
    cluster.kill(HUB)
    scan = cluster.finish(*DISEASE)
    cluster.start(HUB)
    back_up = lambda: cluster.ledger("backup", tmp_path / "backup")
    until(lambda: "a standby's database" in back_up().stderr, "the backup to fail")
    assert "a standby's database" in cluster.ledger("check").stderr
    cluster.kill(STANDBY)
    cluster.results(scan)
    until(lambda: back_up().returncode == 0, "the backup to succeed")


def test_a_backup_of_a_stopped_former_leader_is_written_but_fails(cluster, tmp_path):
    cluster.kill(HUB)
    cluster.finish(*DISEASE)
    done = cluster.ledger("backup", backup := tmp_path / "backup")
    assert done.returncode and "a standby may have published more" in done.stderr
    cluster.ledger("check", at=backup, check=True)
    cluster.ledger("backup", backup, at=settings_of(cluster.config(STANDBY))["ledger"], check=True)
    cluster.ledger("backup", tmp_path / "declared", "--led-last", check=True)


def test_a_backup_of_a_leader_that_was_cut_off_and_replaced_fails(tmp_path):
    data = synth(tmp_path / "data", sites=3, people=900, variants=100)
    with Rig(data, tmp_path / "rig", old_disks=False, standby=True) as rig:
        with rig.dead(STANDBY):
            rig.cluster.scan(*HEIGHT)
        words = ["ledger", "backup", tmp_path / "backup", "--ledger", rig.disk("ledger")]
        with rig.cut([*rig.sites, None], [HUB]):
            rig.cluster.scan(*DISEASE)
            said = lambda: cofit(*words, check=False).stderr
            until(lambda: "a standby may have published more" in said(), "the backup to fail")


def test_a_leader_that_was_replaced_while_paused_answers_nothing_from_its_old_database(cluster):
    with paused(cluster.node(name=HUB)["pid"]):
        scan = cluster.finish(*DISEASE)
    assert scan in cluster.run("scan", "list").stdout
    rows = cluster.unseen_rows(scan)
    cluster.kill(STANDBY)
    assert cluster.results(scan).read_bytes() == rows


def test_a_replaced_process_of_the_only_coordinator_drives_no_scan_when_it_wakes(tmp_path):
    data = synth(tmp_path / "data", sites=3, people=900, variants=200)
    with ExitStack() as undo:
        cluster = undo.enter_context(Consortium(data, tmp_path / "state", NO_ADMISSION, workers=1))
        cluster.kill(HUB)
        config, old_config = cluster.config(HUB), tmp_path / "old.toml"
        port = int(settings_of(config)["listen"].rpartition(":")[2])
        old_config.write_text(config.read_text().replace("127.0.0.1:", "127.0.0.2:"))
        log = tmp_path / "old.log"
        words = [COFIT, "coordinator", "--config", old_config]
        old = undo.enter_context(subprocess.Popen(words, stderr=undo.enter_context(log.open("w"))))
        undo.callback(old.kill)
        # The relay stands for the hub's address, which the old machine gives up to the new one.
        with closing(Network(dict)) as network:
            network.relay(HUB, ("127.0.0.1", port), ("127.0.0.2", port))
            cluster.finish(*HEIGHT)
            pause(old.pid)
        cluster.start(HUB)
        cluster.finish(*DISEASE)
        old.send_signal(signal.SIGCONT)
        cluster.kill("site01-worker-1")  # This keeps the scan open, and only site01 is to blame.
        scan, reasons = cluster.submit(*HEIGHT), set()

        def has_given_way():
            reasons.add(cluster.scan_status(scan)["reason"] or "")
            assert not any("site02" in reason for reason in reasons), reasons
            return "has replaced this one" in log.read_text()

        until(has_given_way, "the old process to leave the scan alone")
        cluster.start("site01-worker-1")
        cluster.wait(scan)
