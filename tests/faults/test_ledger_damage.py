"""A damaged database heals with no operator, and every export stays the same."""

import json
import shutil
import sqlite3
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager
from pathlib import Path

import pytest
from e2e.cluster import Cluster, cofit, paused, processes_under, synth, until
from e2e.ports import free_port
from operating.support import doctor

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


def stop_coordinator(cluster):
    if cluster.node(name=COORDINATOR)["pid"]:
        cluster.kill(COORDINATOR)
    until(lambda: not processes_under(cluster.state / "ledger"), "the ledger's helpers to end")


def wait_until_uploaded(cluster):
    def is_uploaded():
        found = doctor(cluster.profile)
        return "the upload is complete" in found.get("keepers", "") and "ledger" not in found

    until(is_uploaded, "the sites to have the whole ledger")


def wait_until_sound(url):
    until(
        lambda: not ledger(url, "check", check=False).returncode, "a sound ledger", interval_s=0.2
    )


class Study:
    """Two complete scans, with a backup from after each. No test adds a scan."""

    def __init__(self, cluster, server, folder):
        self.cluster, self.server, self.folder, self.rows = cluster, server, folder, {}
        self.url = server.url() if server else cluster.state / "ledger"
        self.old_backup, self.backup = folder / "old", folder / "whole"
        for trait, backup in [("height", self.old_backup), ("disease", self.backup)]:
            cluster.wait(scan := cluster.submit("--pheno", trait))
            self.rows[scan] = cluster.results(scan, folder / f"whole-{trait}.tsv").read_bytes()
            ledger(self.url, "backup", backup)
        wait_until_uploaded(cluster)
        stop_coordinator(cluster)
        ledger(self.url, "backup", self.backup)
        self.older, self.newer = self.rows
        if server:
            with self.server_stopped():
                server.run("pg_checksums", "--enable", "--no-sync", "-D", "data", check=False)

    def reset(self):
        stop_coordinator(self.cluster)
        for gateway in self.cluster.nodes(role="gateway", pid=None):
            self.cluster.start(gateway["name"])
        self.empty()
        ledger(self.url, "restore", self.backup)

    def empty(self):
        if self.server:
            self.server.sql(
                "DROP DATABASE postgres WITH (FORCE); CREATE DATABASE postgres", "template1"
            )
        else:
            shutil.rmtree(self.url.rename(self.folder / "deleted"))

    def alter(self, sql):
        if self.server:
            self.server.sql(
                f"SET search_path = cofit; SET session_replication_role = replica; {sql}"
            )
        else:
            with tables(self.url) as db:
                db.execute(sql)

    def undo_copying(self):
        """Leaves the new database as it was just after the old one had been set aside."""
        for table in ("entries", "claims", "body_digests"):
            self.alter(f"DELETE FROM {table}")
        self.alter("UPDATE watermark SET witnessed = 0")

    def damage_rows(self, scan):
        first = f"(SELECT min(sequence) FROM entries WHERE {batch_of(scan)})"
        self.alter(f"UPDATE entries SET body = hash WHERE sequence = {first}")

    @contextmanager
    def server_stopped(self):
        self.server.run("pg_ctl", "-D", "data", "stop")
        yield
        self.server.start()

    def set_aside(self):
        if self.server:
            return self.server.sql(
                "SELECT nspname FROM pg_namespace WHERE nspname ~ 'aside'"
            ).split()
        return list(self.url.glob("set-aside/*"))

    def export(self, scan, out):
        return self.cluster.run("scan", "results", scan, "--out", out, check=False)

    def check_exports(self):
        for scan, rows in self.rows.items():
            assert self.cluster.results(scan).read_bytes() == rows

    def check_healing(self):
        self.cluster.start(COORDINATOR)
        self.check_exports()
        wait_until_sound(self.url)
        self.check_exports()


@contextmanager
def new_study(folder, kind):
    data = synth(folder / "data", sites=3, people=900, variants=6000)
    with ExitStack() as stack:
        server = stack.enter_context(Server()) if kind == "postgres" else None
        cluster = Cluster(data, folder / "state", policy="none", ledger=server and server.url())
        yield Study(stack.enter_context(cluster), server, folder)


def newest(where):
    return f"sequence = (SELECT max(sequence) FROM entries WHERE {where})"


BATCH, SUBMISSION = newest("kind = 'batch'"), newest("name LIKE 'submission/%'")
ALTERATIONS = {
    "count": f"UPDATE entries SET published = 0 WHERE {BATCH}",
    "variants": f"UPDATE entries SET variants = '[[0,1]]' WHERE {BATCH}",
    "scan": f"UPDATE entries SET name = 'other' WHERE {BATCH}",
    "event": f"UPDATE entries SET body = hash WHERE {SUBMISSION}",
    "kind": f"UPDATE entries SET kind = 'event' WHERE {BATCH}",
    "newest hash": f"UPDATE entries SET hash = previous WHERE {newest('true')}",
    "freeze": "DELETE FROM entries WHERE name LIKE 'freeze/%'",
    "claims": "DELETE FROM claims WHERE word = 3",
    "digest": f"UPDATE body_digests SET digest = (SELECT hash FROM entries WHERE sequence = 1) WHERE {BATCH}",
}


class EitherKind:
    @pytest.fixture(scope="class")
    @classmethod
    def finished(cls, tmp_path_factory):
        with new_study(tmp_path_factory.mktemp("damage"), cls.kind) as study:
            yield study

    @pytest.fixture
    def study(self, finished):
        """The study with a sound ledger, whose coordinator is stopped."""
        finished.reset()
        return finished

    @pytest.mark.parametrize("what", ALTERATIONS)
    def test_an_altered_database_is_set_aside_and_refilled(self, study, what):
        study.alter(ALTERATIONS[what])
        assert "damaged" in failure(ledger(study.url, "check", check=False))
        study.check_healing()
        assert len(study.set_aside()) == 1

    def test_damaged_rows_are_fetched_by_the_read_that_meets_them(self, study):
        study.check_healing()
        study.damage_rows(study.older)
        study.check_exports()
        ledger(study.url, "check")
        assert not study.set_aside()

    def test_a_database_that_vanishes_under_its_coordinator_is_refilled(self, study):
        study.check_healing()
        study.empty()
        study.check_exports()
        wait_until_sound(study.url)

    def test_an_entry_that_is_altered_under_its_coordinator_heals(self, study):
        study.check_healing()
        study.alter(ALTERATIONS["variants"])
        study.check_exports()
        wait_until_sound(study.url)

    def test_damaged_rows_that_nobody_reads_are_fetched(self, study):
        study.damage_rows(study.older)
        assert "damaged" in doctor(study.cluster.config(COORDINATOR))["ledger"]
        study.cluster.start(COORDINATOR)
        wait_until_sound(study.url)
        assert not study.set_aside()

    def test_a_backup_reports_damaged_rows_and_gets_them_later(self, study, tmp_path):
        study.damage_rows(study.older)
        assert "1 of its entries" in failure(ledger(study.url, "backup", tmp_path, check=False))
        assert "1 of its entries" in failure(
            ledger(tmp_path / "new", "restore", tmp_path, check=False)
        )
        assert json.loads(ledger(study.url, "repair", study.old_backup).stdout)["replaced"] == 1
        ledger(study.url, "backup", tmp_path)
        assert ledger(tmp_path, "check").stdout == ledger(study.backup, "check").stdout

    def test_a_backup_onto_a_damaged_backup_fails_until_that_is_repaired(self, study, tmp_path):
        ledger(study.url, "backup", tmp_path)
        damage(tmp_path, "name LIKE 'submission/%'")
        assert "not sound" in failure(ledger(study.url, "backup", tmp_path, check=False))
        ledger(tmp_path, "repair", study.url)
        ledger(study.url, "backup", tmp_path)

    def test_an_interrupted_repair_fails_every_check_until_it_is_finished(self, study, tmp_path):
        study.alter("UPDATE entries SET body = hash WHERE name LIKE 'frozen/%'")
        ledger(study.url, "repair", study.old_backup)
        study.undo_copying()
        assert "lacks published entries" in failure(ledger(study.url, "check", check=False))
        for words in (("restore", study.old_backup), ("backup", tmp_path)):
            assert "lacks published entries" in failure(ledger(study.url, *words, check=False))
        advice = doctor(study.cluster.config(COORDINATOR))["set aside"]
        assert "may have the only copy" in advice and "delete" not in advice
        ledger(study.url, "repair", study.old_backup)
        assert ledger(study.url, "check").stdout == ledger(study.backup, "check").stdout

    def test_a_later_releases_database_is_left_alone(self, study):
        if study.server:
            study.alter("UPDATE watermark SET version = 4; COMMENT ON TABLE watermark IS '4'")
        else:
            study.alter("PRAGMA user_version = 4")
            study.alter("PRAGMA application_id = 4")
        started = cofit("coordinator", "--config", study.cluster.config(COORDINATOR), check=False)
        assert "run the release" in failure(started) and not study.set_aside()

    def test_repeated_damage_does_not_pile_up_databases(self, study):
        for _ in range(3):
            stop_coordinator(study.cluster)
            study.alter(ALTERATIONS["event"])
            study.check_healing()
        until(lambda: len(study.set_aside()) == 1, "the older databases to be deleted")

    def test_a_repair_from_an_older_backup_keeps_the_newer_entries(self, study):
        study.alter("UPDATE entries SET body = hash WHERE name LIKE 'frozen/%'")
        assert json.loads(ledger(study.url, "repair", study.old_backup).stdout)["replaced"] == 1
        assert ledger(study.url, "check").stdout == ledger(study.backup, "check").stdout
        assert "warn" in doctor(study.cluster.config(COORDINATOR))["set aside"]
        study.check_healing()


class TestEmbedded(EitherKind):
    kind = "embedded"

    @pytest.mark.parametrize("what", ["header", "second page", "middle page", "second half", "all"])
    def test_a_damaged_file_is_kept_and_replaced(self, study, what):
        with closing(sqlite3.connect(file := study.url / "ledger.sqlite")) as db:
            db.execute("PRAGMA wal_checkpoint(TRUNCATE)")
        data = bytearray(file.read_bytes())
        middle = len(data) // 2 // PAGE * PAGE
        at = {"header": 0, "second page": PAGE, "all": 0}.get(what, middle)
        if what in ("second half", "all"):
            del data[at:]
        else:
            data[at : at + PAGE] = b"\xa5" * PAGE
        file.write_bytes(data)
        inode = file.stat().st_ino
        assert "damaged" in failure(ledger(study.url, "check", check=False))
        study.check_healing()
        assert inode in [path.stat().st_ino for path in study.url.rglob("ledger.sqlite")]

    @pytest.mark.parametrize("at", [18, 62, 63], ids=["file format", "schema 259", "schema 2"])
    def test_a_database_with_a_damaged_version_is_refilled(self, study, at):
        flip(study.url / "ledger.sqlite", at)
        study.check_healing()
        assert len(study.set_aside()) == 1

    def test_a_bad_sector_costs_no_row(self, study, tmp_path):
        disk, path = FailingDisk(tmp_path), study.url / "ledger.sqlite"
        with closing(sqlite3.connect(path)) as db:
            db.execute("PRAGMA wal_checkpoint(TRUNCATE)")
        page = path.stat().st_size // 2 // PAGE * PAGE
        with disk.fault("bytes", "ledger/ledger.sqlite", page, page + PAGE - 1):
            disk.restart(study.cluster, COORDINATOR)
            until(study.set_aside, "the file to be set aside")
        study.check_exports()
        wait_until_sound(study.url)

    def test_a_backup_that_has_lost_its_end_is_not_sound(self, study, tmp_path):
        ledger(study.url, "backup", backup := tmp_path / "backup")
        assert not any(log.stat().st_size for log in backup.glob("*-wal"))
        shutil.copy(study.old_backup / "ledger.sqlite", backup)
        assert "last entry" in failure(ledger(backup, "check", check=False))
        assert "last entry" in failure(ledger(tmp_path / "new", "restore", backup, check=False))
        assert "last entry" in failure(ledger(backup, "repair", study.old_backup, check=False))
        assert "last entry" in failure(ledger(study.old_backup, "backup", backup, check=False))
        ledger(study.url, "backup", backup)
        assert ledger(backup, "check").stdout == ledger(study.backup, "check").stdout

    def test_a_repair_that_cannot_tell_the_ledgers_end_fails(self, study):
        flip(study.url / "ledger.sqlite", 0)
        assert "damaged" in failure(ledger(study.url, "repair", study.old_backup, check=False))
        assert not study.set_aside()

    def test_an_interrupted_repair_of_the_watermark_fails_the_check(self, study):
        study.alter("DROP TABLE watermark")
        ledger(study.url, "repair", study.old_backup)
        study.undo_copying()
        assert "lacks published entries" in failure(ledger(study.url, "check", check=False))

    def test_a_restore_that_stops_early_fails_the_check(self, study, tmp_path):
        damage(study.url, "name LIKE 'submission/%'")
        failure(ledger(tmp_path / "new", "restore", study.url, check=False))
        assert "last entry" in failure(ledger(tmp_path / "new", "check", check=False))

    def test_a_backup_refuses_a_url_and_the_ledger_itself(self, study, tmp_path):
        url = f"postgres://cofit:secret@127.0.0.1:{free_port()}/cofit"
        said = failure(ledger(study.url, "backup", url, check=False, cwd=tmp_path))
        assert "not a URL" in said and "secret" not in said and not any(tmp_path.iterdir())
        assert "same ledger" in failure(ledger(study.url, "backup", study.url, check=False))


class TestPostgres(EitherKind):
    kind = "postgres"

    @pytest.mark.parametrize("filling", [0, 0xA5], ids=["zeros", "garbage"])
    @pytest.mark.parametrize("table", ["entries", "bodies", "entries_pkey", "watermark"])
    def test_a_damaged_page_costs_no_row(self, study, table, filling):
        """PostgreSQL takes a page of zeros for a new one, so its rows vanish with no error."""
        column, table = ("reltoastrelid", "entries") if table == "bodies" else ("oid", table)
        query = f"SELECT pg_relation_filepath({column}) FROM pg_class WHERE oid = 'cofit.{table}'::regclass"
        path = study.server.folder / "data" / study.server.sql(query)
        with study.server_stopped(), open(path, "r+b") as file:
            file.seek(path.stat().st_size // 2 // PAGE * PAGE)
            file.write(bytes([filling]) * PAGE)
        assert "damaged" in failure(ledger(study.url, "check", check=False))
        study.check_healing()
        assert len(study.set_aside()) == 1

    @pytest.mark.parametrize("version", [1, 4])
    def test_a_database_with_a_damaged_version_is_refilled(self, study, version):
        study.alter(f"UPDATE watermark SET version = {version}")
        study.check_healing()
        assert len(study.set_aside()) == 1

    def test_an_exceeded_quota_is_a_full_disk_and_no_damage(self, study):
        study.empty()
        ledger(study.url, "restore", study.old_backup)
        rows = "SELECT reltoastrelid FROM pg_class WHERE oid = 'cofit.entries'::regclass"
        file = study.server.sql(f"SELECT pg_relation_filepath(({rows}))")
        disk = FailingDisk(study.server.folder)
        study.server.run("pg_ctl", "-D", "data", "stop")
        study.server.start(env=disk.env)
        with disk.fault("quota", file, first=-1):  # The server's user may be unable to count calls.
            said = failure(ledger(study.url, "restore", study.backup, check=False))
        assert "disk is full" in said and "quota" in said


def test_a_write_ahead_log_that_is_cut_under_the_coordinator_is_healed(tmp_path):
    data = synth(tmp_path / "data", sites=3, people=1500, variants=200)
    with Cluster(data, tmp_path / "state") as cluster:
        cluster.wait(scan := cluster.submit("--pheno", "height"))
        export, folder = cluster.results(scan).read_bytes(), cluster.state / "ledger"
        # Like any of the coordinator's own connections, this one keeps the log's index alive.
        with closing(sqlite3.connect(folder / "ledger.sqlite", timeout=60)) as db:
            db.executescript("UPDATE watermark SET writes = writes + 1")
            (folder / "ledger.sqlite-wal").write_bytes(b"")
            assert cluster.results(scan).read_bytes() == export
        cluster.wait(cluster.submit("--pheno", "height"))


def test_rows_that_no_site_has_cost_only_themselves_until_a_repair(tmp_path):
    with new_study(tmp_path, "embedded") as study:
        cluster, out = study.cluster, tmp_path / "height.tsv"
        for gateway in cluster.nodes(role="gateway"):
            cluster.kill(gateway["name"])
            for file in Path(gateway["history_dir"], "ledger").glob("rows.sqlite*"):
                file.unlink()
            cluster.start(gateway["name"])
        study.damage_rows(study.older)
        cluster.start(COORDINATOR)
        assert cluster.results(study.newer).read_bytes() == study.rows[study.newer]
        assert "lacks" in failure(study.export(study.older, out))
        kept, everything = (
            set(rows.splitlines()) for rows in (out.read_bytes(), study.rows[study.older])
        )
        assert kept < everything and len(everything - kept) <= 512

        # An export that lacks rows leaves an earlier, whole one alone.
        whole = tmp_path / "whole-height.tsv"
        assert f"partial-1-{whole.name} lacks" in failure(study.export(study.older, whole))
        assert whole.read_bytes() == study.rows[study.older]
        cluster.run("verify", whole)

        # An absent site may have them, so the export now waits.
        cluster.kill("site03-gateway")
        with ThreadPoolExecutor(1) as pool:
            waiting = pool.submit(study.check_exports)
            ledger(study.url, "repair", study.old_backup)
            waiting.result()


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
        wait_until_sound(cluster.state / "ledger")
