"""The replicated ledger outlives a crash."""

import signal
import subprocess

from e2e.cluster import until
from e2e.ports import free_port
from faults.postgres import MEMBERS, Postgres, send

from .marker import inconclusive, known_issue, require
from .support import soon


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
