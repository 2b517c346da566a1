"""The replicated ledger, and a coordinator that waits for it, get going by themselves."""

import os
import shutil
import signal
import subprocess
from contextlib import suppress
from pathlib import Path

from e2e.cluster import COFIT, processes_under, until
from e2e.ports import free_port
from e2e.settings import amend
from faults.postgres import MEMBERS, Postgres
from faults.rig import signal_all
from faults.test_founding import BEFORE_INITDB, HalfFounded

from .marker import SHORT_LIMIT_S, inconclusive, known_issue, require
from .support import COORDINATOR, soon


@known_issue("etcd cannot tell a lost founding from a ledger whose disks are away", strict=False)
def test_a_ledger_is_founded_again_if_the_founders_disk_is_lost():
    with HalfFounded("keep-log") as ledger:
        for member in MEMBERS:
            shutil.rmtree(ledger.disk(member) / "postgres", ignore_errors=True)
        ledger.run_on(MEMBERS, "start")

        def has_log():
            return any(ledger.folder.glob("member?/postgres/PG_VERSION"))

        require(soon(has_log, 15), "no ledger is founded")


@known_issue("an empty member keeps its term, since its log may return", strict=False)
def test_a_ledger_that_is_made_afresh_beside_old_terms_gets_a_replica():
    with HalfFounded(BEFORE_INITDB) as ledger:
        for member in MEMBERS:
            (ledger.disk(member) / "postgres.guard/term.7").touch()
        ledger.run_on(MEMBERS, "start")

        def logs():
            return len(list(ledger.folder.glob("member?/postgres/PG_VERSION")))

        until(logs, "the ledger to be founded")
        require(soon(lambda: logs() > 1, 20), "no member keeps a copy")


@known_issue("the ledger is opened once, with a minute's patience", strict=False)
def test_a_coordinator_waits_for_the_ledgers_members(start, undo):
    cluster, port = start(variants=20), free_port(2)
    cluster.kill(COORDINATOR)
    config = cluster.config(COORDINATOR)
    amend(config, ledger=f"postgres://cofit@127.0.0.1:{port},127.0.0.1:{port + 1}/cofit")
    (library,) = Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1")
    fast_clock = os.environ | {"LD_PRELOAD": str(library), "FAKETIME": "+0 x30"}
    command = [COFIT, "coordinator", "--config", config]
    process = subprocess.Popen(command, env=fast_clock, stderr=subprocess.PIPE, text=True)
    undo.enter_context(process)
    undo.callback(process.kill)
    has_exited = soon(lambda: process.poll() is not None)
    if has_exited and "trying again for a minute" not in process.stderr.read():
        inconclusive("the coordinator exited before it began to wait")
    require(not has_exited, "the coordinator has exited")


class Interruptible(Postgres):
    """It leaves nothing behind even if a time limit interrupts the start of its members."""

    def __exit__(self, *_):
        with suppress(OSError, subprocess.SubprocessError):
            super().__exit__()
        signal_all(processes_under(self.folder), signal.SIGKILL)
        shutil.rmtree(self.folder, ignore_errors=True)


@known_issue("only the primary is copied, with every page", strict=False, limit_s=SHORT_LIMIT_S)
def test_an_emptied_member_returns_although_an_unused_page_of_the_primary_is_damaged(undo):
    ledger = undo.enter_context(Interruptible())
    primary = ledger.primary()
    emptied = (primary + 1) % len(MEMBERS)
    template = ledger.sql(primary, "SELECT oid FROM pg_database WHERE datname = 'template0'")
    if not template:
        inconclusive("the primary did not answer")
    with open(ledger.disk(primary) / f"postgres/base/{template}/1255", "r+b") as functions:
        byte = os.pread(functions.fileno(), 1, 8000)[0]
        os.pwrite(functions.fileno(), bytes([byte ^ 1]), 8000)
    ledger.crash(emptied)
    ledger.swap_disk(emptied)
    ledger.run("start", emptied)
    has_log = (ledger.disk(emptied) / "postgres/PG_VERSION").exists
    until(lambda: has_log() or "checksum verification failed" in ledger.log(emptied), "a copy")
    require(soon(has_log, 3), "the member is still empty")
