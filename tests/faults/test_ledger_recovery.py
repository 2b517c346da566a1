"""The steps of docs/ledger.md for damage, backups and losses, on both kinds of ledger."""

import json
import os
import shutil
import signal
import sqlite3
import subprocess
from contextlib import ExitStack, closing

import pytest
from e2e.cluster import Cluster, cofit, processes_under, synth, until
from e2e.settings import amend
from operating.support import doctor

from .plain_postgres import Server

HEIGHT, DISEASE = ("--pheno", "height"), ("--pheno", "disease")


@pytest.fixture(scope="module")
def data(tmp_path_factory):
    return synth(tmp_path_factory.mktemp("recovery") / "data", sites=3, people=900, variants=1500)


@pytest.fixture
def server():
    with Server() as server:
        yield server


class Consortium:
    """A running cluster, with direct access to its ledger's tables."""

    def __init__(self, cluster, server, folder):
        self.cluster, self.server, self.folder = cluster, server, folder
        self.url = server.url() if server else cluster.state / "ledger"

    def ledger(self, *words, check=True):
        return cofit("ledger", *words, "--ledger", self.url, "--json", check=check)

    def scan(self, *arguments):
        scan = self.cluster.submit(*arguments)
        self.cluster.wait(scan)
        return scan, self.cluster.results(scan).read_bytes()

    def damage(self, kind, column="body"):
        """Changes a column of the newest entry of this kind, and returns the entry's number."""
        newest = f"(SELECT max(sequence) FROM entries WHERE kind = '{kind}')"
        if self.server:
            flipped = f"set_bit({column}, 9, 1 - get_bit({column}, 9))"
            return int(
                self.server.sql(
                    "SET search_path = cofit; SET session_replication_role = replica;"
                    f"UPDATE entries SET {column} = {flipped} WHERE sequence = {newest} "
                    "RETURNING sequence"
                )
            )
        with closing(sqlite3.connect(self.url / "ledger.sqlite")) as db, db:
            query = f"SELECT sequence, {column} FROM entries WHERE sequence = {newest}"
            sequence, value = db.execute(query).fetchone()
            db.execute("DROP TRIGGER IF EXISTS entries_never_change")
            flipped = bytes([value[0], value[1] ^ 2]) + value[2:]
            db.execute(f"UPDATE entries SET {column} = ? WHERE sequence = ?", (flipped, sequence))
        return sequence

    def roll_back_to(self, backup):
        """Replaces the ledger by a backup, under coordinators that stay up."""
        coordinators = [node["name"] for node in self.cluster.nodes(role="coordinator")]
        for name in coordinators:
            self.cluster.signal(name, signal.SIGSTOP)
        if self.server:
            self.server.sql("DROP SCHEMA cofit CASCADE")
        else:
            self.url.rename(self.folder / "lost")
        self.ledger("restore", backup)
        for name in coordinators:
            self.cluster.signal(name, signal.SIGCONT)

    def refusal(self, *words):
        """Waits until a command fails, and returns its message."""
        return until(lambda: failure(self.cluster.run(*words, check=False)), f"{words} to fail")


def failure(done):
    return done.returncode != 0 and done.stderr


@pytest.fixture(params=["embedded", "postgres"])
def consortium(request, data, tmp_path):
    with ExitStack() as stack:
        server = stack.enter_context(Server()) if request.param == "postgres" else None
        ledger = server and server.url()
        cluster = Cluster(data, tmp_path / "state", policy="none", ledger=ledger)
        yield Consortium(stack.enter_context(cluster), server, tmp_path)


class TestDamage:
    def test_an_export_that_lacks_rows_leaves_the_earlier_export(self, consortium, tmp_path):
        cluster, (scan, rows) = consortium.cluster, consortium.scan(*HEIGHT)
        out = cluster.results(scan, tmp_path / "height.tsv")
        consortium.damage("batch")
        said = failure(cluster.run("scan", "results", scan, "--out", out, check=False))
        assert out.read_bytes() == rows and "partial-1-height.tsv lacks" in said
        cluster.run("verify", out)
        rest = (tmp_path / "partial-1-height.tsv").read_bytes()
        assert set(rest.splitlines()) < set(rows.splitlines())

    def test_a_damaged_batch_costs_only_its_rows_until_it_is_repaired(self, consortium, tmp_path):
        cluster, (scan, rows) = consortium.cluster, consortium.scan(*HEIGHT)
        consortium.ledger("backup", tmp_path / "backup")
        consortium.ledger("check")
        damaged = consortium.damage("batch")

        checked = consortium.ledger("check", check=False)
        assert failure(checked) and json.loads(checked.stdout)["damaged_entries"] == [damaged]
        assert f"entry {damaged}" in doctor(cluster.config("coordinator-1"))["ledger"]
        partial = tmp_path / "partial.tsv"
        assert "lacks" in failure(
            cluster.run("scan", "results", scan, "--out", partial, check=False)
        )
        kept, everything = set(partial.read_bytes().splitlines()), set(rows.splitlines())
        assert kept < everything and len(everything - kept) <= 512

        # Later scans run, and a new backup gets them although it reports the damage.
        _, later_rows = consortium.scan(*DISEASE)
        new = tmp_path / "new"
        assert f"entry {damaged}" in failure(consortium.ledger("backup", new, check=False))
        cofit("ledger", "repair", tmp_path / "backup", "--ledger", new)
        assert failure(consortium.ledger("repair", tmp_path / "nothing", check=False))

        assert json.loads(consortium.ledger("repair", new).stdout)["replaced"] == 1
        assert cluster.results(scan).read_bytes() == rows != later_rows

    def test_a_damaged_event_stops_scans_but_not_reading(self, consortium, tmp_path):
        cluster, (scan, rows) = consortium.cluster, consortium.scan(*HEIGHT)
        consortium.scan(*DISEASE)
        consortium.ledger("backup", tmp_path / "backup")
        cluster.kill("coordinator-1")
        damaged = consortium.damage("event")
        cluster.start("coordinator-1")
        assert cluster.results(scan).read_bytes() == rows
        assert f"entry {damaged}" in consortium.refusal("scan", "submit", *HEIGHT)
        consortium.ledger("repair", tmp_path / "backup")
        until(lambda: not failure(cluster.run("scan", "submit", *HEIGHT, check=False)), "a scan")

    def test_a_backup_onto_a_damaged_backup_fails(self, consortium, tmp_path):
        consortium.scan(*HEIGHT)
        consortium.ledger("backup", tmp_path / "backup")
        backup = Consortium(consortium.cluster, None, tmp_path)
        backup.url = tmp_path / "backup"
        backup.damage("batch", "previous")
        assert "not sound" in failure(consortium.ledger("backup", backup.url, check=False))
        backup.ledger("repair", consortium.url)
        consortium.ledger("backup", backup.url)


class TestLoss:
    def lose_the_end_of_a_scan(self, consortium, tmp_path):
        """Returns a scan that was complete at the backup, and one that was in flight."""
        cluster = consortium.cluster
        finished = consortium.scan(*HEIGHT)
        cluster.signal("site02-worker-1", signal.SIGSTOP)
        in_flight = cluster.submit(*DISEASE)
        consortium.ledger("backup", tmp_path / "old")
        cluster.signal("site02-worker-1", signal.SIGCONT)
        cluster.wait(in_flight)
        exported = cluster.results(in_flight, tmp_path / "honest.tsv")
        consortium.ledger("backup", tmp_path / "newest")
        consortium.roll_back_to(tmp_path / "old")
        assert "was rolled back" in consortium.refusal("scan", "status", in_flight)
        return finished, in_flight, exported

    def test_a_newer_copy_ends_it(self, consortium, tmp_path):
        cluster = consortium.cluster
        _, in_flight, exported = self.lose_the_end_of_a_scan(consortium, tmp_path)
        assert "was rolled back" in consortium.refusal("scan", "submit", *HEIGHT)
        until(lambda: failure(consortium.ledger("check", check=False)), "the note in the ledger")
        assert "rolled back" in failure(consortium.ledger("backup", tmp_path / "x", check=False))
        findings = doctor(cluster.config("coordinator-1"))
        assert findings["ledger"].count("fail") == 1 and "rolled back" in findings["ledger"]
        assert doctor(cluster.profile)["coordinator"].startswith("fail")

        consortium.ledger("restore", tmp_path / "newest")
        until(lambda: not failure(cluster.run("scan", "list", check=False)), "service")
        assert cluster.results(in_flight).read_bytes() == exported.read_bytes()
        consortium.ledger("check")

    def test_accepting_it_ends_the_scans_in_flight_and_voids_old_positions(
        self, consortium, tmp_path
    ):
        cluster, accept = consortium.cluster, ["ledger", "accept-loss", "--reason", "disk burnt"]
        assert "lacks nothing" in failure(cluster.as_approver(*accept, check=False))
        (finished, rows), in_flight, exported = self.lose_the_end_of_a_scan(consortium, tmp_path)
        witnessed = cluster.state / "state/site01-gateway/ledger-position"
        old_position = witnessed.read_bytes()
        assert "only an approver" in failure(cluster.run(*accept, check=False))
        cluster.as_approver(*accept)

        stopped = cluster.scan_status(in_flight)
        assert stopped["state"] == "failed" and "submit it again" in stopped["reason"]
        assert failure(cluster.run("scan", "resume", in_flight, check=False))
        cluster.run("verify", exported)
        again = cluster.results(finished, tmp_path / "again.tsv")
        assert again.read_bytes() == rows
        assert any(b"disk burnt" in path.read_bytes() for path in tmp_path.glob("again.tsv?*"))

        # A site that restores its old disk remembers a position that the ledger never regains.
        cluster.kill("site01-gateway")
        witnessed.write_bytes(old_position)
        cluster.start("site01-gateway")
        consortium.scan(*DISEASE)
        consortium.ledger("backup", tmp_path / "after")


class TestPostgres:
    def test_a_coordinator_left_on_the_old_ledger_serves_nothing(self, data, server, tmp_path):
        """A move to PostgreSQL that reached only one of two coordinators."""
        with Cluster(data, tmp_path / "state", policy="none", coordinators=2) as cluster:
            cluster.scan(*HEIGHT)
            cluster.kill("coordinator-1")
            cofit("ledger", "restore", cluster.state / "ledger", "--ledger", server.url())
            amend(cluster.config("coordinator-1"), ledger=server.url())
            cluster.start("coordinator-1")
            until(lambda: "ok" in doctor(cluster.profile)["coordinator"], "the coordinators")
            cluster.signal("coordinator-2", signal.SIGSTOP)
            scan = cluster.submit(*DISEASE)
            cluster.signal("coordinator-2", signal.SIGCONT)
            until(lambda: "was rolled back" in cluster.log("coordinator-2"), "it to notice")
            cluster.kill("coordinator-1")
            assert "was rolled back" in failure(cluster.run("scan", "status", scan, check=False))

    def test_commands_that_read_create_nothing(self, data, server, tmp_path):
        with Cluster(data, tmp_path / "state", policy="none", ledger=server.url()) as cluster:
            cluster.scan(*HEIGHT)
            cluster.down()
        server.sql("CREATE DATABASE other")
        empty = server.url("other")
        for words in (["check"], ["backup", tmp_path / "backup"]):
            assert "holds no ledger" in failure(
                cofit("ledger", *words, "--ledger", empty, check=False)
            )
        amend(cluster.config("coordinator-1"), ledger=empty)
        assert "holds no ledger" in doctor(cluster.config("coordinator-1"))["ledger"]
        assert not (tmp_path / "backup").exists()

        server.sql(server.run("pg_dump", server.url()), "other")
        original, loaded = (cofit("ledger", "check", "--ledger", u) for u in (server.url(), empty))
        assert loaded.stdout == original.stdout

    def test_the_doctor_fails_if_it_cannot_read_the_settings(self, data, server, tmp_path):
        server.sql("CREATE ROLE limited LOGIN; CREATE DATABASE own OWNER limited")
        url = server.url("own").replace("cofit@", "limited@")
        with Cluster(data, tmp_path / "state", policy="none", ledger=url) as cluster:
            assert "durability" not in doctor(cluster.config("coordinator-1"))
            server.sql("REVOKE SELECT ON pg_stat_replication FROM PUBLIC", "own")
            server.configure(fsync="off")
            assert doctor(cluster.config("coordinator-1")).get("durability", "").startswith("fail")

    def test_the_last_replica_can_be_backed_up(self, data, server, tmp_path):
        with Cluster(data, tmp_path / "state", policy="none", ledger=server.url()) as cluster:
            cluster.scan(*HEIGHT)
            cluster.down()
        expected = json.loads(cofit("ledger", "check", "--ledger", server.url(), "--json").stdout)
        with Server(primary=server) as replica:
            settings = cluster.config("coordinator-1")
            until(lambda: "durability" in doctor(settings), "the replica to connect")
            assert "synchronous_standby_names" in doctor(settings)["durability"]
            server.crash()
            both = f"postgres://cofit@127.0.0.1:{server.port},127.0.0.1:{replica.port}/postgres"
            copied = cofit("ledger", "backup", tmp_path / "backup", "--ledger", both, "--json")
        assert json.loads(copied.stdout)["hash"] == expected["hash"]

    def test_doctor_fails_on_a_patroni_without_the_guard(self, data, server, tmp_path):
        with Cluster(data, tmp_path / "state", policy="none", ledger=server.url()) as cluster:
            cluster.scan(*HEIGHT)
            cluster.down()
        settings = cluster.config("coordinator-1")
        assert "durability" not in doctor(settings)
        session = ["psql", f"{server.url()}?application_name=Patroni%20heartbeat"]
        with subprocess.Popen(session, stdin=subprocess.PIPE):
            sessions = "SELECT application_name FROM pg_stat_activity"
            until(lambda: "Patroni" in server.sql(sessions), "the session")
            assert "without the ledger's guard" in doctor(settings)["durability"]

    def test_commits_are_synchronous_through_a_transaction_pooler(self, data, server, tmp_path):
        server.configure(synchronous_commit="off")
        with server.pooler() as url:
            with Cluster(data, tmp_path / "state", policy="none", ledger=url) as cluster:
                # A deferred trigger runs at the commit, and sees the setting that governs it.
                server.sql(
                    """CREATE TABLE public.seen (setting text);
                    CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                        INSERT INTO public.seen VALUES (current_setting('synchronous_commit'));
                        RETURN NULL;
                    END $$;
                    CREATE CONSTRAINT TRIGGER note AFTER UPDATE ON cofit.watermark
                        INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION note()"""
                )
                cluster.scan(*HEIGHT)
                assert server.sql("SELECT DISTINCT setting FROM seen") == "on"

                assert "durability" not in doctor(cluster.config("coordinator-1"))
                server.configure(fsync="off")
                assert "`fsync` is off" in doctor(cluster.config("coordinator-1"))["durability"]


def test_a_start_while_the_database_file_is_away_changes_nothing(data, tmp_path):
    with Cluster(data, tmp_path / "state", policy="none") as cluster:
        scan, folder = cluster.submit(*HEIGHT), cluster.state / "ledger"
        cluster.wait(scan)
        rows = cluster.results(scan).read_bytes()
        cluster.kill("coordinator-1")
        until(lambda: not processes_under(folder), "the ledger's helpers to end")
        away = (folder / "ledger.sqlite").rename(tmp_path / "away")
        log = (folder / "ledger.sqlite-wal").read_bytes()

        cluster.run("local", "start", "--state", cluster.state, "coordinator-1", check=False)
        has_begun_anew = (folder / "ledger.sqlite").exists
        until(lambda: "put the file back" in cluster.log("coordinator-1") or has_begun_anew(), "it")
        assert not has_begun_anew() and (folder / "ledger.sqlite-wal").read_bytes() == log

        # A copy back starts with an empty file, whose log SQLite would delete.
        cluster.down()
        (folder / "ledger.sqlite").touch()
        cluster.run("local", "start", "--state", cluster.state, "coordinator-1", check=False)
        cofit("ledger", "check", "--ledger", folder, check=False)
        has_lost_log = lambda: not (folder / "ledger.sqlite-wal").exists()
        until(lambda: "is empty" in cluster.log("coordinator-1") or has_lost_log(), "the refusal")
        assert (folder / "ledger.sqlite-wal").read_bytes() == log

        cluster.down()
        away.rename(folder / "ledger.sqlite")
        cluster.up()
        assert cluster.results(scan).read_bytes() == rows


@pytest.mark.parametrize("removed", [[], ["-shm"]])
def test_a_ledger_on_a_read_only_disk_is_checked_and_backed_up(data, tmp_path, removed):
    with Cluster(data, tmp_path / "state", policy="none") as cluster:
        cluster.scan(*HEIGHT)
    expected = cofit("ledger", "backup", tmp_path / "first", "--ledger", cluster.state / "ledger")
    disk = shutil.copytree(cluster.state / "ledger", tmp_path / "disk")
    for suffix in removed:
        (disk / f"ledger.sqlite{suffix}").unlink()
    with ExitStack() as undo:
        if os.geteuid() != 0:
            subprocess.run(["chmod", "-R", "a-w", disk], check=True)
            undo.callback(subprocess.run, ["chmod", "-R", "u+w", disk])
        elif subprocess.run(["mount", "--bind", "-o", "ro", disk, disk]).returncode == 0:
            undo.callback(subprocess.run, ["umount", disk])
        else:
            pytest.skip("root can write anywhere, and may not mount a read-only disk here")
        cofit("ledger", "check", "--ledger", disk)
        copied = cofit("ledger", "backup", tmp_path / "second", "--ledger", disk)
    assert copied.stdout.split(" holds ")[1] == expected.stdout.split(" holds ")[1]
