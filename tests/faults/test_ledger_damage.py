"""A damaged ledger gives the right answer, or a failure that names the damage."""

import json
import shutil
import sqlite3
from contextlib import closing, contextmanager

import pytest
from e2e.browser import fetch, sign_in
from e2e.cluster import Cluster, cofit, paused, processes_under, synth, until
from e2e.ports import free_port
from e2e.settings import amend
from operating.support import restart
from operating.test_charter import is_accepted, new_analyst

from .failing_disk import FailingDisk
from .plain_postgres import Server

COORDINATOR, WORKER, PAGE = "coordinator-1", "site01-worker-1", 8192


@contextmanager
def tables(folder):
    """An embedded ledger's database, without its triggers while the block lasts."""
    with closing(sqlite3.connect(folder / "ledger.sqlite", timeout=60)) as db, db:
        triggers = db.execute("SELECT name, sql FROM sqlite_master WHERE type = 'trigger'")
        triggers = triggers.fetchall()
        for name, _ in triggers:
            db.execute(f"DROP TRIGGER {name}")
        yield db
        for _, definition in triggers:
            db.execute(definition)


def damage(folder, where, mask=1):
    """Flips bits in the body of the newest entry that meets an SQL condition, and names it."""
    with tables(folder) as db:
        query = f"SELECT sequence, body FROM entries WHERE {where} ORDER BY sequence DESC"
        sequence, body = db.execute(query).fetchall()[0]
        flipped = body[:-1] + bytes([body[-1] ^ mask])
        db.execute("UPDATE entries SET body = ? WHERE sequence = ?", (flipped, sequence))
    return f"entry {sequence}"


def flip_hash(db, sequence):
    (stored,) = db.execute("SELECT hash FROM entries WHERE sequence = ?", [sequence]).fetchone()
    flipped = bytes([stored[0] ^ 1]) + stored[1:]
    db.execute("UPDATE entries SET hash = ? WHERE sequence = ?", (flipped, sequence))


def batch_of(scan):
    return f"kind = 'batch' AND name = '{scan}'"


def flip(path, at):
    data = bytearray(path.read_bytes())
    data[at] ^= 1
    path.write_bytes(data)


def ledger(url, *words, check=True, **options):
    return cofit("ledger", *words, "--ledger", url, "--json", check=check, **options)


def failure(done):
    assert done.returncode != 0, done.stdout
    return done.stderr


def sound_entries(url):
    report = json.loads(ledger(url, "check", check=False).stdout)
    return report["entries"] - len(report["damaged_entries"])


def stop_coordinator(cluster):
    if cluster.node(name=COORDINATOR)["pid"]:
        cluster.kill(COORDINATOR)
    until(lambda: not processes_under(cluster.state / "ledger"), "the ledger's helpers to end")


def position_file(cluster):
    """The file in which the analyst keeps the position at which they last read rows."""
    (file,) = cluster.state.glob("*.position")
    return file


class Study:
    """Two complete scans, with a backup from after each. No test adds an entry."""

    def __init__(self, cluster, folder):
        self.cluster, self.ledger, self.rows = cluster, cluster.state / "ledger", {}
        self.old_backup, self.backup = folder / "old", folder / "whole"
        for trait, backup in [("height", self.old_backup), ("disease", self.backup)]:
            cluster.wait(scan := cluster.submit("--pheno", trait))
            self.rows[scan] = cluster.results(scan).read_bytes()
            ledger(self.ledger, "backup", backup)
            if backup == self.old_backup:
                remembered = position_file(cluster).read_bytes()
                with tables(backup) as db:
                    hashes = db.execute("SELECT sequence, hash FROM entries").fetchall()
                (sequence,) = [sequence for sequence, hash in hashes if hash in remembered]
                self.old_position = sequence, remembered
        stop_coordinator(cluster)
        ledger(self.ledger, "backup", self.backup)
        (self.older, self.newer), self.entries = self.rows, sound_entries(self.backup)

    def start(self):
        self.cluster.start(COORDINATOR)

    def export(self, scan, out):
        return self.cluster.run("scan", "results", scan, "--out", out, check=False)

    def is_exported(self, scan, folder):
        return self.cluster.results(scan, folder / f"{scan}.tsv").read_bytes() == self.rows[scan]


@pytest.fixture(scope="module")
def finished(tmp_path_factory):
    folder = tmp_path_factory.mktemp("damage")
    data = synth(folder / "data", sites=3, people=900, variants=6000)
    with Cluster(data, folder / "state", policy="none") as cluster:
        yield Study(cluster, folder)


@pytest.fixture
def study(finished):
    """The study with a sound ledger, whose coordinator is stopped."""
    stop_coordinator(finished.cluster)
    shutil.rmtree(finished.ledger)
    shutil.copytree(finished.backup, finished.ledger)
    return finished


class TestReading:
    def test_a_damaged_count_does_not_empty_an_export(self, study, tmp_path):
        with tables(study.ledger) as db:
            assert db.execute("UPDATE entries SET published = 0 WHERE published = 6000").rowcount
        study.start()
        assert study.is_exported(study.older, tmp_path)
        assert study.cluster.scan_status(study.older)["state"] == "complete"

    @pytest.mark.parametrize("name", ["submission/%", "made %"])
    def test_a_flipped_bit_in_an_event_does_not_hide_its_scan(self, study, tmp_path, name):
        damage(study.ledger, f"kind = 'event' AND name LIKE '{name}'")
        study.start()
        assert study.newer in study.cluster.run("scan", "list").stdout
        assert study.is_exported(study.newer, tmp_path)
        ledger(study.ledger, "repair", study.ledger)

    def test_a_lost_event_is_named_by_the_answers_that_it_may_change(self, study, tmp_path):
        entry = damage(study.ledger, "kind = 'event' AND name LIKE 'submission/%'", mask=255)
        study.start()
        assert entry in failure(study.cluster.run("scan", "list", check=False))
        assert entry in failure(study.export(study.newer, tmp_path / "newer.tsv"))
        other = study.export(study.older, tmp_path / "older.tsv")
        assert other.returncode == 0 and entry in other.stderr

    @pytest.mark.parametrize("entries", [1, 2])
    def test_damage_where_an_analyst_last_read_is_not_a_rollback(self, study, tmp_path, entries):
        sequence, remembered = study.old_position
        with tables(study.ledger) as db:
            for damaged in range(sequence, sequence + entries):
                flip_hash(db, damaged)
        position_file(study.cluster).write_bytes(remembered)
        study.start()
        assert study.is_exported(study.newer, tmp_path)
        said = failure(ledger(study.ledger, "check", check=False))
        assert f"entry {sequence}" in said and "rolled back" not in said

    def test_a_loss_is_not_accepted_over_a_hash_that_a_repair_can_mend(self, study, tmp_path):
        with tables(study.ledger) as db:
            (witnessed,) = db.execute("SELECT witnessed FROM watermark").fetchone()
            for sequence in range(witnessed, study.entries + 1):
                flip_hash(db, sequence)
        study.start()
        approver = ("--profile", study.cluster.state / "approver.toml")
        done = cofit("ledger", "accept-loss", "--reason", "none", *approver, check=False)
        assert "needs no backup" in failure(done)
        ledger(study.ledger, "repair", study.ledger)
        until(lambda: not study.export(study.newer, tmp_path / "a.tsv").returncode, "an export")
        ledger(study.ledger, "check")

    def test_a_repair_of_the_newest_hash_is_not_a_rollback(self, study, tmp_path):
        with tables(study.ledger) as db:
            db.execute("UPDATE entries SET hash = zeroblob(32) WHERE sequence = ?", [study.entries])
        study.start()
        assert "damaged" in failure(study.export(study.newer, tmp_path / "a.tsv"))
        ledger(study.ledger, "repair", study.backup)
        until(lambda: not study.export(study.newer, tmp_path / "a.tsv").returncode, "an export")
        ledger(study.ledger, "check")

    def test_a_scan_whose_last_entries_are_lost_without_a_trace_does_not_export(self, study, tmp_path):
        with tables(study.ledger) as db:
            query = f"SELECT max(sequence) FROM entries WHERE {batch_of(study.older)}"
            (last,) = db.execute(query).fetchone()
            blank = "kind = 'event', name = NULL, variants = '[]', body = x''"
            db.execute(f"UPDATE entries SET {blank} WHERE sequence BETWEEN ? AND ? + 2", [last] * 2)
            db.execute("DELETE FROM claims WHERE scan = ?", [study.older])
        study.start()
        assert "ledger check" in failure(study.export(study.older, tmp_path / "a.tsv"))

    def test_a_damaged_scan_does_not_hold_up_another(self, study, tmp_path):
        damage(study.ledger, batch_of(study.newer))
        study.start()
        (tmp_path / "bare.tsv").write_bytes(study.rows[study.older])
        study.cluster.run("verify", tmp_path / "bare.tsv")

        address, secret = sign_in(study.cluster)
        for scan, expected in [(study.newer, 503), (study.older, 200)]:
            ticket = fetch(f"{address}/api/ticket", secret, "POST")[1].decode()
            status, body = fetch(f"{address}/download/{scan}/results.tsv.gz?ticket={ticket}")
            assert status == expected and (status == 200 or b"ledger check" in body)


class TestCopying:
    def test_a_damaged_list_of_variants_costs_a_backup_one_entry(self, study, tmp_path):
        with tables(study.ledger) as db:
            query = f"SELECT sequence, variants FROM entries WHERE {batch_of(study.older)}"
            (first, own), *_, (_, later) = sorted(db.execute(query).fetchall())
            both = json.dumps([json.loads(later)[0], *json.loads(own)[1:]], separators=(",", ":"))
            db.execute("UPDATE entries SET variants = ? WHERE sequence = ?", (both, first))
        said = failure(ledger(study.ledger, "backup", tmp_path / "backup", check=False))
        assert f"entry {first}" in said
        assert sound_entries(tmp_path / "backup") == study.entries - 1

    def test_a_zeroed_page_costs_only_its_entries(self, study, tmp_path):
        file = study.ledger / "ledger.sqlite"
        with tables(study.ledger) as db:
            query = f"SELECT hash, previous FROM entries WHERE {batch_of(study.older)}"
            links = db.execute(query).fetchall()
        data, link = bytearray(file.read_bytes()), b"".join(links[len(links) // 2])
        while (at := data.find(link)) >= 0:
            data[at // PAGE * PAGE : (at // PAGE + 1) * PAGE] = bytes(PAGE)
        file.write_bytes(data)
        assert "damaged" in failure(ledger(study.ledger, "backup", tmp_path / "new", check=False))
        assert sound_entries(tmp_path / "new") >= study.entries - 10
        study.start()
        assert "lacks" in failure(study.export(study.older, tmp_path / "rest.tsv"))
        assert len((tmp_path / "rest.tsv").read_bytes()) > len(study.rows[study.older]) / 4

        ledger(tmp_path / "new", "repair", study.backup)
        assert sound_entries(tmp_path / "new") == study.entries

    def test_a_backup_succeeds_once_a_sector_can_be_read_again(self, study, tmp_path):
        disk, path, new = FailingDisk(tmp_path), study.ledger / "ledger.sqlite", tmp_path / "new"
        with closing(sqlite3.connect(path)) as db:
            bodies = db.execute(f"SELECT body FROM entries WHERE {batch_of(study.older)}")
            body = max((body for (body,) in bodies), key=len)
        middle = [body[at:][:100] for at in (len(body) // 2, len(body) // 2 + 200)]
        page = max(map(path.read_bytes().find, middle)) // PAGE * PAGE
        with disk.fault("bytes", "ledger/ledger.sqlite", page, page + PAGE - 1):
            for _ in range(2):
                failure(ledger(study.ledger, "backup", new, check=False, env=disk.env))
                assert sound_entries(new) < study.entries
        ledger(study.ledger, "backup", new)
        assert sound_entries(new) == study.entries

    def test_a_damaged_postgres_page_costs_only_its_entries(self, study, tmp_path):
        with Server() as server:
            ledger(server.url(), "restore", study.backup)
            bodies = server.sql(
                "SELECT pg_relation_filepath(reltoastrelid) FROM pg_class "
                "WHERE oid = 'cofit.entries'::regclass"
            )
            server.run("pg_ctl", "-D", "data", "stop")
            server.run("pg_checksums", "--enable", "--no-sync", "-D", "data", check=False)
            file = server.folder / "data" / bodies
            flip(file, file.stat().st_size // 2 // PAGE * PAGE + 8000)
            server.run("pg_ctl", "-D", "data", "-l", "log", "-o", server.options, "start")

            said = failure(ledger(server.url(), "backup", tmp_path / "new", check=False))
            assert "entries are damaged" in said
            assert sound_entries(tmp_path / "new") >= study.entries - 4
            ledger(server.url(), "repair", study.backup)
            assert sound_entries(server.url()) == study.entries

    def test_a_partial_repair_mends_the_scan_that_the_backup_has(self, study, tmp_path):
        damage(study.ledger, batch_of(study.older), mask=255)
        entry = damage(study.ledger, batch_of(study.newer), mask=255)
        assert entry in failure(ledger(study.ledger, "repair", study.old_backup, check=False))
        study.start()
        assert study.is_exported(study.older, tmp_path)
        assert study.older in study.cluster.run("scan", "list").stdout

    def test_a_restore_copies_the_entries_after_a_damaged_one(self, study, tmp_path):
        backup = study.ledger.rename(tmp_path / "backup")
        entry = damage(backup, batch_of(study.older))
        with Server() as server:
            for url in [study.ledger, server.url()]:
                assert entry in failure(ledger(url, "restore", backup, check=False))
                assert sound_entries(url) == study.entries - 1
        study.start()
        assert study.is_exported(study.newer, tmp_path)
        assert "lacks" in failure(study.export(study.older, tmp_path / "rest.tsv"))

    def test_a_restore_over_a_damaged_ledger_fails(self, study):
        entry = damage(study.ledger, batch_of(study.older))
        assert entry in failure(ledger(study.ledger, "restore", study.backup, check=False))

    def test_a_backup_refuses_a_url_and_the_ledger_itself(self, study, tmp_path):
        url = f"postgres://cofit:secret@127.0.0.1:{free_port()}/cofit"
        said = failure(ledger(study.ledger, "backup", url, check=False, cwd=tmp_path))
        assert "not a URL" in said and "secret" not in said and not any(tmp_path.iterdir())
        assert "same ledger" in failure(ledger(study.ledger, "backup", study.ledger, check=False))


def test_a_damaged_claim_does_not_publish_a_variant_twice(tmp_path):
    data = synth(tmp_path / "data", sites=3, people=900, variants=30_000)
    with Cluster(data, tmp_path / "state", policy="none") as cluster:
        with paused(cluster.node(name=WORKER)["pid"]):
            scan = cluster.submit("--pheno", "disease")
            cluster.hold_midway(scan, WORKER)
            cluster.run("scan", "cancel", scan)
            stop_coordinator(cluster)
            with tables(cluster.state / "ledger") as db:
                first = "(SELECT min(word) FROM claims)"
                lowered = f"UPDATE claims SET bits = bits & (bits - 1) WHERE word = {first}"
                assert db.execute(lowered).rowcount
            cluster.start(COORDINATOR)
        cluster.run("scan", "resume", scan)
        assert cluster.outcome(scan)["published"] == 30_000
        cluster.results(scan)
        ledger(cluster.state / "ledger", "backup", tmp_path / "backup")


def test_rows_that_postgres_leaves_out_are_noticed(tmp_path):
    """PostgreSQL takes a page of zeros for a new one, so its rows vanish with no error."""
    data, out = synth(tmp_path / "data", sites=3, people=900, variants=16_000), tmp_path / "out.tsv"
    with Server() as server, Cluster(data, tmp_path / "state", policy="none", ledger=server.url()) as cluster:
        scans = []
        for trait in ["height", "bmi", "disease"]:
            cluster.wait(scan := cluster.submit("--pheno", trait))
            scans.append(scan)
        rows = cluster.results(scans[0]).read_bytes()
        cluster.kill(COORDINATOR)
        ledger(server.url(), "backup", tmp_path / "backup")
        newest = f"FROM cofit.entries WHERE name = '{scans[0]}' ORDER BY sequence DESC LIMIT 1"
        page = int(server.sql(f"SELECT (ctid::text::point)[0] {newest}"))
        table = server.folder / "data" / server.sql("SELECT pg_relation_filepath('cofit.entries')")
        server.run("pg_ctl", "-D", "data", "stop")
        with open(table, "r+b") as file:
            file.seek(page * PAGE)
            file.write(bytes(PAGE))
        server.run("pg_ctl", "-D", "data", "-l", "log", "start", "-o", server.options)
        cluster.start(COORDINATOR)
        assert "damaged" in failure(cluster.run("scan", "list", check=False))
        exported = cluster.run("scan", "results", scans[0], "--out", out, check=False)
        assert "ledger check" in failure(exported)

        ledger(server.url(), "repair", tmp_path / "backup")
        listed = lambda: cluster.run("scan", "list", check=False).stdout
        until(lambda: all(scan in listed() for scan in scans), "the repaired ledger to be read")
        assert cluster.results(scans[0], out).read_bytes() == rows


@pytest.mark.parametrize("command", ["restore", "check"])
def test_an_index_that_points_at_a_lost_page_is_rebuilt_or_noticed(study, command):
    """New rows take those places, and a read through the index then gives some twice."""
    with Server() as server:
        ledger(server.url(), "restore", study.backup)
        table = server.folder / "data" / server.sql("SELECT pg_relation_filepath('cofit.entries')")
        last_page = server.sql("SELECT pg_relation_size('cofit.entries') / 8192 - 1")
        server.run("pg_ctl", "-D", "data", "stop")
        with open(table, "r+b") as file:
            file.seek(int(last_page) * PAGE)
            file.write(bytes(PAGE))
        server.run("pg_ctl", "-D", "data", "-l", "log", "start", "-o", server.options)
        if command == "check":
            server.sql(
                "SET session_replication_role = replica; "
                "INSERT INTO cofit.entries SELECT 1000 + n, hash, previous, kind, NULL, published, "
                "variants, note, body FROM cofit.entries, generate_series(1, 200) n "
                "WHERE sequence = (SELECT min(sequence) FROM cofit.entries WHERE kind = 'event')"
            )
            assert "an index" in failure(ledger(server.url(), "check", check=False))
        else:
            ledger(server.url(), "restore", study.backup)
            by_name = "SELECT hash FROM cofit.entries ORDER BY kind, name OFFSET 0"
            count = server.sql(f"SET enable_seqscan = off; SELECT count(*) FROM ({by_name}) AS found")
            assert int(count) == study.entries


def test_a_missing_document_is_called_damage(study, tmp_path):
    with tables(study.ledger) as db:
        assert db.execute("DELETE FROM entries WHERE name LIKE 'freeze/%'").rowcount
    study.start()
    assert "ledger repair" in failure(study.export(study.newer, tmp_path / "newer.tsv"))


def test_a_damaged_edition_of_the_charter_lets_no_revoked_analyst_read(tmp_path):
    """The coordinator returns with an old charter file, and no site has accepted the revocation."""
    data = synth(tmp_path / "data", sites=3, people=900, variants=30)
    with Cluster(data, tmp_path / "state", policy="none") as cluster:
        url, file = cluster.state / "ledger", cluster.state / "charter.toml"
        cluster.wait(scan := cluster.submit("--pheno", "height"))
        ben = new_analyst(cluster, "ben", file)
        until(lambda: is_accepted(ben), "the new analyst to be accepted")
        stop_coordinator(cluster)
        own = shutil.copy(file, tmp_path / "own.toml")
        amend(cluster.config(COORDINATOR), charter=own)
        for site in ["site01", "site02", "site03"]:
            amend(cluster.config(f"{site}-gateway"), accept_approved_amendments=False)
            restart(cluster, f"{site}-gateway")
        cofit("charter", "remove", own, "--analyst", "ben")
        cluster.start(COORDINATOR)
        cluster.wait(cluster.submit("--pheno", "height"))
        stop_coordinator(cluster)
        ledger(url, "backup", tmp_path / "backup")
        entry = damage(url, "name = 'charter/2'", mask=255)
        amend(cluster.config(COORDINATOR), charter=shutil.copy(file, tmp_path / "old.toml"))
        cluster.start(COORDINATOR)

        export = ("scan", "results", scan, "--out", tmp_path / "rows.tsv")
        assert entry in failure(cofit(*export, "--profile", ben, check=False))
        ledger(url, "repair", tmp_path / "backup")
        until(lambda: is_accepted(cluster.profile), "the repaired ledger to be read")
        assert not is_accepted(ben)
