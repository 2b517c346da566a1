"""A coordinator that can only read its full ledger keeps the promises of a write."""

import os
import shutil
import sqlite3
import subprocess
from contextlib import ExitStack, closing, suppress
from subprocess import PIPE

import pytest
from e2e.cluster import NO_ADMISSION, Cluster, cofit, synth, until

from .failing_disk import FailingDisk
from .plain_postgres import BINARIES, Server
from .test_export_files import mounted
from .test_ledger_damage import COORDINATOR, stop_coordinator

GATEWAY = "site02-gateway"


@pytest.fixture
def full(tmp_path):
    """Gives a cluster whose coordinator is down, a complete scan, and the full disk.

    That has the ledger in `ledger`, and in `old` a copy from before the scan's rows.
    """
    data = synth(tmp_path / "data", sites=3, people=600, variants=300)
    with ExitStack() as stack:
        disk = stack.enter_context(
            mounted(tmp_path / "disk", "-t", "tmpfs", "-o", "size=32m", "tmpfs")
        )
        cluster = Cluster(data, tmp_path / "state", NO_ADMISSION, ledger=disk / "ledger")
        stack.enter_context(cluster)
        cluster.wait(cluster.submit("--pheno", "disease"))
        cluster.kill(GATEWAY)
        scan = cluster.submit("--pheno", "height")
        cofit("ledger", "backup", tmp_path / "backup", "--ledger", disk / "ledger")
        cofit("ledger", "restore", tmp_path / "backup", "--ledger", disk / "old")
        cluster.start(GATEWAY)
        cluster.wait(scan)
        stop_coordinator(cluster)
        for folder in ("ledger", "old"):
            # An empty log has no room for a write, and a reader keeps the log's index.
            db = stack.enter_context(closing(sqlite3.connect(disk / folder / "ledger.sqlite")))
            db.executescript("PRAGMA wal_checkpoint(TRUNCATE); SELECT count(*) FROM entries")
        with suppress(OSError), open(disk / "filler", "ab", buffering=0) as file:
            while file.write(bytes(1 << 16)):
                pass
        yield cluster, scan, disk


def test_a_rollback_on_a_full_disk_is_not_served_until_there_is_room_to_refill_it(full):
    cluster, scan, disk = full
    cluster.start(COORDINATOR)
    assert cluster.scan_status(scan)["state"] == "complete"
    rows = cluster.results(scan).read_bytes()
    (disk / "ledger").rename(disk / "away")
    (disk / "old").rename(disk / "ledger")
    done = cluster.run("scan", "status", scan, check=False)
    assert done.returncode and "disk is full" in done.stderr, done.stdout
    (disk / "filler").unlink()
    until(lambda: not cluster.run("scan", "list", check=False).returncode, "the refill")
    assert cluster.results(scan).read_bytes() == rows


def test_a_ledger_that_is_only_read_is_synchronised(full, tmp_path):
    (cluster, scan, _), disk = full, FailingDisk(tmp_path)
    with disk.fault("sync", "ledger.sqlite-wal", 0):
        disk.restart(cluster, COORDINATOR)
        assert cluster.scan_status(scan)["state"] == "complete"
        assert disk.calls()


def test_an_idle_coordinator_stops_saying_that_its_disk_is_full_once_it_has_room(full):
    cluster, scan, disk = full
    cluster.start(COORDINATOR)
    assert cluster.scan_status(scan)["state"] == "complete"
    (disk / "filler").unlink()
    until(lambda: not cluster.run("scan", "list", check=False).returncode, "the coordinator")
    cluster.wait(cluster.submit("--pheno", "height"))

    def is_called_full():
        return "disk is full" in cofit("doctor", cluster.config(GATEWAY), check=False).stdout

    with closing(sqlite3.connect(disk / "ledger/ledger.sqlite")) as db:
        db.execute("PRAGMA wal_checkpoint(TRUNCATE)")
    with suppress(OSError):
        (disk / "filler").write_bytes(bytes(32 << 20))
    assert cluster.run("scan", "submit", "--pheno", "disease", check=False).returncode
    assert is_called_full()
    (disk / "filler").unlink()
    until(lambda: not is_called_full(), "the doctor to see the room")


@pytest.fixture
def undo():
    with ExitStack() as stack:
        yield stack


def test_a_coordinator_that_restarts_on_a_full_postgres_serves_results(undo, tmp_path):
    server = undo.enter_context(Server())
    disk = undo.enter_context(mounted(server.folder / "disk", "-t", "tmpfs", "-osize=32m", "tmpfs"))
    owner = server.folder.stat()
    os.chown(disk, owner.st_uid, owner.st_gid)
    server.sql(f"CREATE TABLESPACE small LOCATION '{disk}'; CREATE DATABASE full_ TABLESPACE small")
    data = synth(tmp_path / "data", sites=3, people=600, variants=300)
    cluster = Cluster(data, tmp_path / "state", NO_ADMISSION, ledger=server.url("full_"))
    undo.enter_context(cluster)
    cluster.wait(scan := cluster.submit("--pheno", "height"))
    # An old snapshot, such as a long dump's, keeps PostgreSQL from reusing the room of old rows.
    words = [BINARIES / "psql", "-Atq", server.url("full_")]
    dump = undo.enter_context(subprocess.Popen(words, stdin=PIPE, stdout=PIPE, text=True))
    print("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1;", file=dump.stdin, flush=True)
    assert dump.stdout.readline() == "1\n"
    (disk / "filler").write_bytes(bytes(shutil.disk_usage(disk).free))
    with pytest.raises(AssertionError, match="No space left"):
        server.sql("UPDATE cofit.watermark SET writes = writes + 1;" * 2000, "full_")
    rows = cluster.results(scan).read_bytes()
    cluster.kill(COORDINATOR)
    cluster.start(COORDINATOR)
    assert cluster.results(scan).read_bytes() == rows
