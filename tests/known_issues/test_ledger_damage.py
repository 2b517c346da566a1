"""Damage to the ledger is named, and costs only what it has hit."""

import sqlite3
from contextlib import closing

from faults.plain_postgres import Server
from faults.test_damaged_events import consortium, damage_an_accepted_loss
from faults.test_ledger_damage import PAGE, damage, flip, flip_hash, stop_coordinator, tables

from .marker import inconclusive, known_issue, require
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


@known_issue("one checksum covers a whole page, which can hold parts of several entries")
def test_a_flipped_bit_in_a_batch_on_postgres_does_not_stop_another_export(start, undo):
    """The variant list is the first large value, and the first batch begins in its last page."""
    server = undo.enter_context(Server())
    cluster = start(variants=2000, ledger=server.url())
    finish(cluster, *HEIGHT)
    other = finish(cluster, *DISEASE)
    cluster.kill(COORDINATOR)
    values = server.sql("SELECT reltoastrelid::regclass FROM pg_class WHERE oid = 'cofit.entries'::regclass")
    chunks = f"(SELECT *, (ctid::text::point)[0] AS page FROM {values})"
    shared = server.sql(
        f"SELECT page, encode(batch.chunk_data, 'hex') FROM {chunks} AS list JOIN {chunks} AS batch USING (page) "
        f"WHERE list.chunk_id = (SELECT min(chunk_id) FROM {values}) AND batch.chunk_id > list.chunk_id "
        "ORDER BY batch.chunk_id, batch.chunk_seq LIMIT 1"
    )
    if not shared:
        inconclusive("no batch shares a page with the variant list")
    page, chunk = shared.split("|")
    file = server.folder / "data" / server.sql(f"SELECT pg_relation_filepath('{values}')")
    server.run("pg_ctl", "-D", "data", "stop")
    server.run("pg_checksums", "--enable", "--no-sync", "-D", "data", check=False)
    flip(file, file.read_bytes().index(bytes.fromhex(chunk), int(page) * PAGE))
    server.run("pg_ctl", "-D", "data", "-l", "log", "-o", server.options, "start")
    cluster.start(COORDINATOR)
    done, rows = try_export(cluster, other)
    require(done.returncode == 0 and rows, done.stderr)


@known_issue("nothing says what a lost event changed, and no fix is known without a copy")
def test_scans_run_after_another_scans_event_is_lost(start):
    cluster = start()
    finish(cluster, *HEIGHT)
    finish(cluster, *DISEASE)
    stop_coordinator(cluster)
    damage(cluster.state / "ledger", "kind = 'event' AND name LIKE 'submission/%'", mask=255)
    cluster.start(COORDINATOR)
    require(answers_soon(cluster, "scan", "submit", *HEIGHT), "no scan is taken")


@known_issue("without the acceptance, the positions that it settled look like a rollback", strict=False)
def test_a_damaged_acceptance_of_a_loss_is_not_called_a_rollback(undo, tmp_path):
    cluster = undo.enter_context(consortium(tmp_path))
    damage_an_accepted_loss(cluster)
    said = cluster.refusal()
    require("ledger repair" in said, said)
