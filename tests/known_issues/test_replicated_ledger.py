"""The replicated ledger outlives a crash, and takes no member with a log for an empty one."""

import importlib
import json
import os
import signal
import subprocess
import sys

from e2e.cluster import until
from e2e.ports import free_port
from faults.postgres import MEMBERS, Postgres, send
from faults.test_ledger_guard import IDLE, guard, new_member  # noqa: F401

from .marker import inconclusive, known_issue, require
from .support import soon


@known_issue("Patroni's answers repeat what the guard saw when it started Patroni")
def test_a_member_that_has_got_a_log_never_looks_empty_again(guard, new_member, monkeypatch):  # noqa: F811
    member, environment = new_member(), {}
    monkeypatch.setattr(os, "execvpe", lambda _program, _words, given: environment.update(given))
    programs = importlib.import_module("programs")
    del sys.modules["programs"]
    programs.patroni(member, ["patroni"])
    member.wal.mkdir(parents=True)
    member.data.parent.rename(member.data.parent.with_name("away"))

    # This is Patroni's answer once it has begun a copy onto the unreadable disk.
    headers = json.loads(environment["PATRONI_RESTAPI_HTTP_EXTRA_HEADERS"])
    answer = IDLE | {"started_empty": headers[guard.member.EMPTY_HEADER]}
    monkeypatch.setattr(guard.reports, "ask_postgres", lambda *_: None)
    monkeypatch.setattr(guard.reports, "ask_patroni", lambda *_: answer)
    require(not guard.reports.ask(member, member.name), "the member would vote as empty")


class HalfFounded(Postgres):
    """A ledger whose members all crashed while one of them ran `initdb`."""

    def found(self):
        self.port = free_port(12)
        command = [str(word) for word in self.command(["up", "--port", self.port])]
        with subprocess.Popen(command, start_new_session=True, stdout=subprocess.DEVNULL) as up:
            try:
                made = lambda: list(self.folder.glob("member?/postgres/PG_VERSION"))
                until(made, "initdb", interval_s=0.01)
            finally:
                send([-up.pid], signal.SIGKILL)
                self.crash(*MEMBERS)


@known_issue("nothing removes the half-made folder, or Patroni's claim in etcd", strict=False)
def test_a_crash_while_the_ledger_is_founded_is_overcome():
    with HalfFounded() as ledger:
        if any(ledger.folder.glob("member?/postgres/postmaster.opts")):
            inconclusive("the crash came too late")
        ledger.run_on(MEMBERS, "start")
        require(soon(lambda: ledger.run("primary", check=False), 15), "there is no primary")
