"""A damaged ledger gives the right answer, or a failure that names the damage."""

import json

from faults.plain_postgres import Server

from .marker import inconclusive, known_issue, require
from .support import (
    COORDINATOR,
    DISEASE,
    HEIGHT,
    backup,
    batch_of,
    damage,
    finish,
    ledger,
    part_done,
    published,
    tables,
    try_export,
)


def count_entries(folder):
    if not (folder / "ledger.sqlite").exists():
        return 0
    with tables(folder) as db:
        return db.execute("SELECT count(*) FROM entries").fetchone()[0]


def flip(path, at):
    data = bytearray(path.read_bytes())
    data[at] ^= 1
    path.write_bytes(data)


@known_issue("no hash covers the table of published variants", strict=False)
def test_a_damaged_claim_does_not_publish_a_variant_twice(start):
    cluster = start(variants=30_000)
    with part_done(cluster, *DISEASE) as scan:
        cluster.run("scan", "cancel", scan)
        cluster.kill(COORDINATOR)
        with tables(cluster.state / "ledger") as db:
            first = "(SELECT min(word) FROM claims WHERE bits = -1)"
            db.execute(f"UPDATE claims SET bits = -2 WHERE word = {first}")
        cluster.start(COORDINATOR)
    cluster.run("scan", "resume", scan, check=False)
    status = cluster.outcome(scan)
    require(status["published"] <= status["variants"], f"{status['published']} rows of 30000")


@known_issue("no hash covers a batch's count of published rows")
def test_a_damaged_count_does_not_empty_an_export(start):
    cluster = start(variants=1024)
    rows = published(cluster, scan := finish(cluster, *HEIGHT))
    cluster.kill(COORDINATOR)
    with tables(cluster.state / "ledger") as db:
        assert db.execute("UPDATE entries SET published = 0 WHERE published = 1024").rowcount
    cluster.start(COORDINATOR)
    done, after = try_export(cluster, scan)
    require(done.returncode or after == rows, f"the export succeeds with {len(after)} rows")


@known_issue("a repair that cannot mend everything leaves wrong counts")
def test_a_partial_repair_mends_the_scan_that_the_backup_has(start):
    cluster = start()
    rows = published(cluster, older := finish(cluster, *HEIGHT))
    copy, newer = backup(cluster), finish(cluster, *DISEASE)
    cluster.kill(COORDINATOR)
    damage(cluster, batch_of(older))
    damage(cluster, batch_of(newer))
    ledger(cluster, "repair", copy)
    cluster.start(COORDINATOR)
    done, after = try_export(cluster, older)
    require(after == rows, f"{len(after)} rows are exported: {done.stderr}")


@known_issue("a damaged batch claims another batch's variants in the copy")
def test_a_backup_copies_the_entries_beside_a_damaged_list_of_variants(start, tmp_path):
    cluster = start(variants=3000)
    scan = finish(cluster, *HEIGHT)
    cluster.down()
    with tables(cluster.state / "ledger") as db:
        query = f"SELECT sequence, variants FROM entries WHERE {batch_of(scan)} ORDER BY sequence"
        (first, own), *_, (_, later) = db.execute(query).fetchall()
        both = json.dumps([json.loads(later)[0], *json.loads(own)[1:]], separators=(",", ":"))
        db.execute("UPDATE entries SET variants = ? WHERE sequence = ?", (both, first))
    ledger(cluster, "backup", tmp_path / "backup")
    copied, total = count_entries(tmp_path / "backup"), count_entries(cluster.state / "ledger")
    require(copied >= total - 1, f"the backup has {copied} of {total} entries")


@known_issue("one unreadable page fails a read of many entries", strict=False)
def test_a_backup_copies_the_entries_beside_a_zeroed_page(start, tmp_path):
    cluster = start(variants=6000)
    scan = finish(cluster, *HEIGHT)
    finish(cluster, *DISEASE)
    cluster.down()
    total, file = count_entries(cluster.state / "ledger"), cluster.state / "ledger/ledger.sqlite"
    with tables(file.parent) as db:
        (page,) = db.execute("PRAGMA page_size").fetchone()
        links = db.execute(f"SELECT hash, previous FROM entries WHERE {batch_of(scan)}").fetchall()
    data = bytearray(file.read_bytes())
    at = data.index(b"".join(links[len(links) // 2]))
    data[at // page * page : (at // page + 1) * page] = bytes(page)
    file.write_bytes(data)
    ledger(cluster, "backup", tmp_path / "backup")
    copied = count_entries(tmp_path / "backup")
    require(copied > total / 2, f"the backup has {copied} of {total} entries")


@known_issue("PostgreSQL's warning about a damaged page is taken for a failure to replicate")
def test_a_backup_copies_the_entries_beside_a_damaged_postgres_page(start, undo, tmp_path):
    server = undo.enter_context(Server())
    cluster = start(variants=3000, ledger=server.url())
    finish(cluster, *HEIGHT)
    cluster.down()
    total = int(server.sql("SELECT count(*) FROM cofit.entries"))
    bodies = server.sql(
        "SELECT pg_relation_filepath(reltoastrelid) FROM pg_class "
        "WHERE oid = 'cofit.entries'::regclass"
    )
    server.run("pg_ctl", "-D", "data", "stop")
    server.run("pg_checksums", "--enable", "--no-sync", "-D", "data", check=False)
    file = server.folder / "data" / bodies
    flip(file, file.stat().st_size // 2 // 8192 * 8192 + 8000)
    options = f"-p {server.port} -c unix_socket_directories="
    server.run("pg_ctl", "-D", "data", "-l", "log", "-o", options, "start")
    done = ledger(cluster, "backup", tmp_path / "backup", at=server.url())
    copied = count_entries(tmp_path / "backup")
    require(copied > total / 2, f"the backup has {copied} of {total} entries: {done.stderr}")


@known_issue("a damaged event is skipped in silence")
def test_a_damaged_submission_does_not_hide_its_scan(start):
    cluster = start()
    scan = finish(cluster, *HEIGHT)
    cluster.kill(COORDINATOR)
    damage(cluster, "kind = 'event' AND name LIKE 'request/%'")
    cluster.start(COORDINATOR)
    done = cluster.run("scan", "list", check=False)
    require(done.returncode or scan in done.stdout, "the list succeeds without the scan")


@known_issue("a backup does not check SQLite's write-ahead log", strict=False)
def test_a_backup_does_not_succeed_without_the_commits_that_a_damaged_log_hides(start, tmp_path):
    cluster, copy = start(variants=30_000), tmp_path / "backup"
    with part_done(cluster, *DISEASE) as scan:
        rows = published(cluster, scan)
        cluster.kill(COORDINATOR)
    log = cluster.state / "ledger/ledger.sqlite-wal"
    if not log.exists() or log.stat().st_size <= 4000:
        inconclusive("the log was empty")
    flip(log, 4000)
    if ledger(cluster, "backup", copy).returncode == 0:
        with tables(copy) as db:
            (saved,) = db.execute("SELECT max(published) FROM entries").fetchone()
        require(saved >= len(rows), f"the backup succeeds with {saved} of {len(rows)} rows")


@known_issue("verify stops at the first scan that it cannot read")
def test_a_damaged_scan_does_not_fail_the_export_of_another(start):
    cluster = start()
    export = cluster.scan(*HEIGHT)
    export.with_name(f"{export.name}.provenance.json").unlink()
    cluster.run("verify", export)
    newer = finish(cluster, *DISEASE)
    cluster.kill(COORDINATOR)
    damage(cluster, batch_of(newer))
    cluster.start(COORDINATOR)
    done = cluster.run("verify", export, check=False)
    require(done.returncode == 0, done.stderr)
