"""The replicated ledger of deploy/ledger.sh, on this machine."""

import os
import re
import shutil
import signal
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from e2e.cluster import HANG_TIMEOUT_S, until
from e2e.ports import free_port

SCRIPT = Path(__file__).parents[2] / "deploy/ledger.sh"
MEMBERS = (0, 1, 2)
PROGRAMS = ("mender", "guard", "patroni", "etcd", "postgres")
ROUTINE = re.compile("no action|Lock owner|waiting for WAL|during promote|service file|^\\s")


def send(pids, number):
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, number)


class Postgres:
    def __enter__(self):
        # Not under pytest's folders, which PostgreSQL's own user may not enter.
        self.folder = Path(tempfile.mkdtemp(prefix="cofit-ledger-"))
        self.folder.chmod(0o755)
        try:
            self.found()
        except BaseException:
            self.__exit__()
            raise
        return self

    def found(self):
        self.port = free_port(12)
        self.url = self.run("up", "--port", self.port)

    def __exit__(self, *_):
        for member in MEMBERS:
            self.run("kill", member, check=False)
        self.print_logs()
        shutil.rmtree(self.folder)

    def print_logs(self):
        """pytest shows this only for a test that has failed."""
        # A walk through the members' disks would fail on a folder that is just being removed.
        logs = {log for it in MEMBERS for log in self.home(it).glob("logs/[gmp]*.log")}
        for log in sorted(logs):
            lines = log.read_text(errors="replace").splitlines()
            print(f"{log}:", *[it for it in lines if not ROUTINE.search(it)][-150:], sep="\n")

    def home(self, member):
        return self.folder

    def host(self, member):
        return "127.0.0.1"

    def command(self, words):
        return [SCRIPT, *words, "--dir", self.folder]

    def run(self, *words, check=True):
        command = [str(word) for word in self.command(words)]
        done = subprocess.run(command, capture_output=True, text=True, timeout=2 * HANG_TIMEOUT_S)
        assert done.returncode == 0 or not check, f"{' '.join(command)}: {done.stderr}"
        return done.stdout.strip()

    def run_on(self, members, command):
        with ThreadPoolExecutor(len(members)) as pool:
            return list(pool.map(lambda member: self.run(command, member), members))

    def disk(self, member):
        return self.home(member) / f"member{member}"

    def log(self, member):
        return (self.home(member) / f"logs/patroni{member}.log").read_text(errors="replace")

    def primary(self):
        return int(until(lambda: self.run("primary", check=False), "a primary"))

    def wait_until_redundant(self):
        """Waits until the ledger can afford to lose a member again."""

        def is_redundant():
            status = self.run("status", check=False)
            return status.count("streaming") == 2 and "not ready" not in status

        until(is_redundant, "two replicas")

    def psql(self, member):
        """The command that opens a session on this member, whatever its role."""
        password = (self.home(member) / "secrets/admin").read_text().strip()
        address = f"{self.host(member)}:{self.port + member}"
        return ["psql", "-XAtq", f"postgres://postgres:{password}@{address}/cofit"]

    def sql(self, member, statement, timeout=HANG_TIMEOUT_S):
        """The member's answer, or None after an error, a warning or the timeout."""
        command = [*self.psql(member), "-c", statement]
        with suppress(subprocess.TimeoutExpired):
            done = subprocess.run(command, capture_output=True, text=True, timeout=timeout)
            return None if done.returncode or done.stderr else done.stdout.strip()

    def is_primary(self, member):
        return self.sql(member, "SELECT pg_is_in_recovery()") == "f"

    def pids(self, member, *programs, title=""):
        """A member's processes, with process groups as negative numbers.

        `title` picks those of PostgreSQL's processes that have it in their own.
        """
        pids = []
        for program in set(programs) - {"postgres"}:
            with suppress(OSError, ValueError):
                file = self.home(member) / f"run/{program}{member}.pid"
                pid, started = file.read_text().split()
                fields = Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].split()
                if fields[0] != "Z" and fields[19] == started:
                    pids.append(-int(pid))
        if "postgres" in programs:
            for server in self.servers(member):
                children = subprocess.run(
                    ["pgrep", "-P", str(server), "-f", title or "."], capture_output=True
                )
                pids += [server] * (not title) + [int(pid) for pid in children.stdout.split()]
        return pids

    def servers(self, member):
        data = self.disk(member) / "postgres"
        with suppress(OSError, ValueError, IndexError):
            pid = int((data / "postmaster.pid").read_text().split()[0])
            if os.fsencode(data) in Path(f"/proc/{pid}/cmdline").read_bytes():
                return [pid]
        return []

    def crash(self, *members):
        """Ends all processes of these members at once, as a power cut does."""
        send([pid for member in members for pid in self.pids(member, *PROGRAMS)], signal.SIGKILL)
        self.run_on(members, "kill")

    def copy_disk(self, member):
        """Copies the disk of a stopped member."""
        copy = Path(tempfile.mkdtemp(prefix="old-", dir=self.folder))
        subprocess.run(["cp", "-aT", self.disk(member), copy], check=True)
        return copy

    def swap_disk(self, member, old=None):
        """Gives a stopped member an old disk, or an empty one."""
        shutil.rmtree(self.disk(member))
        if old:
            old.rename(self.disk(member))
