"""Damage to the ledger is named, and costs only what it has hit."""

import sqlite3
from contextlib import closing

from e2e.cluster import cofit
from faults.failing_disk import FailingDisk
from faults.test_damaged_events import consortium, damage_an_accepted_loss
from faults.test_ledger_damage import PAGE, damage, flip_hash, stop_coordinator, tables

from .marker import known_issue, require
from .support import COORDINATOR, DISEASE, HEIGHT, answers_soon, backup, finish, ledger, try_export


@known_issue("the sites remember the newest entry, and no later one proves its hash")
def test_a_damaged_hash_of_the_newest_entry_does_not_stop_other_scans(start):
    cluster = start()
    other = finish(cluster, *HEIGHT)
    finish(cluster, *DISEASE)
    stop_coordinator(cluster)
    with tables(cluster.state / "ledger") as db:
        (witnessed,) = db.execute("SELECT witnessed FROM watermark").fetchone()
        query = "SELECT sequence FROM entries WHERE sequence >= ?"
        for (sequence,) in db.execute(query, [witnessed]).fetchall():
            flip_hash(db, sequence)
    cluster.start(COORDINATOR)
    done, rows = try_export(cluster, other)
    require(done.returncode == 0 and rows, done.stderr)


@known_issue("a repair cannot write to a table whose first page is lost")
def test_a_repair_mends_a_zeroed_page_of_leases(start):
    cluster = start()
    sound, damaged = backup(cluster), backup(cluster, "damaged")
    with closing(sqlite3.connect(damaged / "ledger.sqlite")) as db:
        db.execute("PRAGMA wal_checkpoint(TRUNCATE)")
        (page,) = db.execute("SELECT rootpage FROM sqlite_master WHERE name = 'leases'").fetchone()
    with open(damaged / "ledger.sqlite", "r+b") as file:
        file.seek((page - 1) * PAGE)
        file.write(bytes(PAGE))
    done = ledger(cluster, "repair", sound, at=damaged)
    require(done.returncode == 0, done.stderr)


@known_issue("nothing says what a lost event changed, and no fix is known without a copy")
def test_scans_run_after_another_scans_event_is_lost(start):
    cluster = start()
    finish(cluster, *HEIGHT)
    finish(cluster, *DISEASE)
    stop_coordinator(cluster)
    damage(cluster.state / "ledger", "kind = 'event' AND name LIKE 'submission/%'", mask=255)
    cluster.start(COORDINATOR)
    require(answers_soon(cluster, "scan", "submit", *HEIGHT), "no scan is taken")


@known_issue("a backup keeps what it could read of an entry, and later copies only newer ones")
def test_a_backup_succeeds_once_a_sector_can_be_read_again(start, tmp_path):
    cluster, disk = start(variants=2000), FailingDisk(tmp_path)
    scan = finish(cluster, *HEIGHT)
    finish(cluster, *DISEASE)
    stop_coordinator(cluster)
    path = cluster.state / "ledger/ledger.sqlite"
    with closing(sqlite3.connect(path)) as db:
        query = "SELECT body FROM entries WHERE kind = 'batch' AND name = ?"
        body = max((body for (body,) in db.execute(query, [scan])), key=len)
    middle = [body[at:][:100] for at in (len(body) // 2, len(body) // 2 + 200)]
    page = max(map(path.read_bytes().find, middle)) // PAGE * PAGE
    command = ("ledger", "backup", tmp_path / "backup", "--ledger", path.parent)
    with disk.fault("bytes", "ledger/ledger.sqlite", page, page + PAGE - 1):
        assert cofit(*command, check=False, env=disk.env).returncode
    done = cofit(*command, check=False)
    require(done.returncode == 0, done.stderr)


@known_issue("without the acceptance, the positions that it settled look like a rollback", strict=False)
def test_a_damaged_acceptance_of_a_loss_is_not_called_a_rollback(undo, tmp_path):
    cluster = undo.enter_context(consortium(tmp_path))
    damage_an_accepted_loss(cluster)
    said = cluster.refusal()
    require("ledger repair" in said, said)
