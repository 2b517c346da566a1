"""This member's settings, and what it remembers on its disk."""

import fcntl
import os
import re
import socket
import subprocess
import sys
import time
from contextlib import contextmanager, suppress
from pathlib import Path

import yaml

# Names one run of Patroni. A disk can only have been exchanged between two runs.
RUN_VARIABLE = "COFIT_LEDGER_RUN"
# Holds the id of Patroni's own process, and its data directory.
PATRONI_VARIABLE = "COFIT_LEDGER_PATRONI"
# Patroni's answers carry this header if the guard found the disk empty when it started Patroni.
EMPTY_HEADER = "Cofit-Started-Empty"
# A file in the data directory of a new ledger, until a member asks for a copy of it.
UNCOPIED = "cofit-uncopied"
SERVICE = "cofit_ledger"
SEGMENT = re.compile(r"[0-9A-F]{24}")
MUST_BE_OFF = (
    "use_pg_rewind",
    "remove_data_directory_on_rewind_failure",
    "remove_data_directory_on_diverged_timelines",
)


class Refusal(Exception):
    """Something that the guard will not or cannot do now."""


def say(message):
    try:
        print(time.strftime("%F %T"), "ledger guard:", message, file=sys.stderr, flush=True)
    except OSError:
        pass  # The log's disk may be full.


def sync(path):
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def highest_term(marks):
    return max((int(mark[5:]) for mark in marks if mark.startswith("term.")), default=0)


class Member:
    """The member that this program runs on.

    It remembers things as the names of files in the folder `state`, which a full disk still takes:

    term.N       It acknowledges nothing for a primary whose timeline is below N.
    voted.N      It has voted in term N.
    won.N        It has won the election for term N, and its PostgreSQL has not restarted since.
    heard.RUN    In this run of Patroni, it has learnt the terms of both other members.
    current.RUN  In this run of Patroni, it has made up for whatever its disk may have lost.
    leads.RUN    In this run of Patroni, it became the primary, and has not been a replica since.
    reinit.RUN   In this run of Patroni, an operator has asked for its log to be replaced by a copy.
    follow.RUN   The libpq service file, without which its WAL receiver cannot connect.
    pulse        Its time is that of the last write by which the watch tried the disk.
    """

    def __init__(self, path):
        self.settings = yaml.safe_load(Path(path).read_text())
        try:
            postgresql = self.settings["postgresql"]
            self.name = self.settings["name"]
            self.members = self.settings["cofit"]["members"]
            self.data_setting, self.bin = postgresql["data_dir"], Path(postgresql["bin_dir"])
            self.command = postgresql["bin_name"]["postgres"]
            self.logins = postgresql["authentication"]
        except KeyError as key:
            raise Refusal(f"{path} lacks the setting {key}; see docs/ledger.md") from None
        self.data = Path(self.data_setting).resolve()
        self.state = self.data.with_name(self.data.name + ".guard")
        self.pulse = self.state / "pulse"
        self.wal = self.data / "pg_wal"
        self.others = [name for name in self.members if name != self.name]
        if len(self.others) != 2 or len({it["host"] for it in self.members.values()}) != 3:
            raise Refusal(f"`cofit.members` in {path} must name this member and two other hosts")
        wanted = {
            **dict.fromkeys(MUST_BE_OFF, False),
            "pre_promote": f"{self.command} elect",
            "bin_name": dict.fromkeys(("initdb", "postgres", "pg_ctl"), self.command),
            "create_replica_methods": ["guard"],
            "guard": {"command": f"{self.command} copy", "no_params": True, "keep_data": True},
        }
        for key, value in wanted.items():
            if postgresql.get(key) != value:
                raise Refusal(f"set `postgresql.{key}` in {path} to {value}; see docs/ledger.md")
        tags = self.settings.get("tags") or {}
        if tags.get("nofailover") or int(tags.get("failover_priority", 1)) <= 0:
            raise Refusal(
                f"remove the tags `nofailover` and `failover_priority` from {path}, "
                "since any member may be the only one that can lead"
            )

    @staticmethod
    def run_of_patroni():
        if RUN_VARIABLE not in os.environ:
            raise Refusal("Patroni must be started with the guard's `run`; see docs/ledger.md")
        return os.environ[RUN_VARIABLE]

    @contextmanager
    def lock(self, name="lock"):
        """Whatever depends on the term, or changes it, happens under this lock."""
        self.state.mkdir(mode=0o700, exist_ok=True)
        with open(self.state / name, "a") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            yield file

    def has(self, mark):
        return (self.state / mark).exists()

    def mark(self, *marks):
        for mark in marks:
            (self.state / mark).touch()

    def forget(self, *kinds, but=None):
        for kind in kinds:
            for file in self.state.glob(f"{kind}.*"):
                if file.name != f"{kind}.{but}":
                    file.unlink(missing_ok=True)

    def is_empty(self):
        """Refuses if it cannot tell, since a disk that cannot be read may hold commits."""
        try:
            with suppress(FileNotFoundError):
                return not set(os.listdir(self.data)) - {"lost+found"}
            if os.access(self.data.parent, os.W_OK):
                return True
            why = f"{self.data.parent} is missing or cannot be written"
        except OSError as error:
            why = error.strerror
        raise Refusal(f"{self.data} cannot be read ({why}); {self.name} is absent until it can")

    def segments(self):
        return [file for file in self.wal.glob("*") if SEGMENT.fullmatch(file.name)]

    def timeline(self):
        return max((int(file.name[:8], 16) for file in self.segments()), default=0)

    def history_file(self, timeline):
        return self.wal / f"{timeline:08X}.history"

    def later_history_files(self):
        """Those of timelines that this member's log has not reached."""
        timeline = self.timeline()
        return [file for file in self.wal.glob("*.history") if int(file.name[:8], 16) > timeline]

    def term(self):
        return max(highest_term(os.listdir(self.state)), self.timeline())

    def raise_term(self, term):
        """Needs the lock. The member stops following, since its primary has a lower term."""
        if term > self.term():
            self.forget("follow", "won")
            self.record("term", term)

    def record(self, kind, term):
        self.mark(f"{kind}.{term}")
        for path in (self.state / f"{kind}.{term}", self.state, self.state.parent):
            sync(path)
        self.forget(kind, but=term)

    def followed(self, run):
        """The name of the member that this one may stream from, if any."""
        try:
            return (self.state / f"follow.{run}").read_text().partition("\n")[0].removeprefix("# ")
        except FileNotFoundError:
            return None

    def follow(self, run, name):
        """Needs the lock. `hostaddr` holds whichever host Patroni puts in `primary_conninfo`."""
        # A host may have several addresses, and PostgreSQL need not listen on all of them.
        primary = self.members[name]
        with socket.create_connection((primary["host"], primary["port"]), timeout=3) as connection:
            address = connection.getpeername()[0]
        draft = self.state / "draft"
        draft.write_text(f"# {name}\n[{SERVICE}]\nhostaddr={address}\n")
        draft.rename(self.state / f"follow.{run}")

    def login(self, name, role):
        """The environment in which PostgreSQL's clients log in to the member `name`."""
        login, member = self.logins[role], self.members[name]
        variables = {key: value for key, value in os.environ.items() if not key.startswith("PG")}
        given = {**login, "user": login["username"], "host": member["host"], "port": member["port"]}
        given |= {"database": "postgres", "appname": "ledger guard"}
        for key, value in given.items():
            variables["PG" + key.upper().replace("_", "")] = str(value)
        return {**variables, "PGCONNECT_TIMEOUT": "3"}

    def stop_postgres(self):
        """Patroni then starts it again."""
        command = [self.bin / "pg_ctl", "stop", "-s", "-m", "immediate", "-t", "5", "-D", self.data]
        subprocess.run(command, capture_output=True)
