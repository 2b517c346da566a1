"""Random faults of the replicated ledger's members, several at a time, under scans and plain commits.

    cd tests && unshare --net python -m faults.member_faults FOLDER --seed 7 --faults 75

Each member has a network namespace of its own, so this needs root.
"""

import argparse
import itertools
import json
import os
import random
import select
import shutil
import signal
import subprocess
import threading
import time
from collections import Counter
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from e2e.cluster import NO_ADMISSION, Cluster, synth, until

from .postgres import MEMBERS, PROGRAMS, SCRIPT, Postgres, send

# Some faults outlast Patroni's lease of 20 s, and some are over before anything notices them.
HOLDS_S = (0, 1, 2, 4, 8, 24)
COMMIT_TIMEOUT_S = 15
DISKS = ("current", "old", "empty")


def shell(script, *prefix):
    subprocess.run([*prefix, "sh", "-ec", script], check=True)


class NetworkedPostgres(Postgres):
    """Three members on a bridge, which is made in this process's own network namespace."""

    def found(self):
        self.port, self.holders = 5440, []
        shell("ip link set lo up; ip link add hub up type bridge; ip addr add 10.77.0.1/24 dev hub")
        for member in MEMBERS:
            holder = ["unshare", "--net", "sh", "-c", "echo; exec cat"]
            holder = subprocess.Popen(holder, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            holder.stdout.readline()
            self.holders.append(holder)
            shell(f"ip link add to{member} up master hub type veth peer eth0 netns {holder.pid}")
            address = f"ip addr add {self.host(member)}/24 dev eth0"
            shell(f"ip link set lo up; {address}; ip link set eth0 up", *self.inside(member))
        hosts = ",".join(map(self.host, MEMBERS))
        self.options = ["--hosts", hosts, "--secrets", self.folder / "secrets"]
        subprocess.run([SCRIPT, "secrets", *self.options], check=True)
        self.url = self.run_on(MEMBERS, "up")[0]

    def home(self, member):
        return self.folder / str(member)

    def host(self, member):
        return f"10.77.0.1{member}"

    def inside(self, member):
        return ["nsenter", f"--net=/proc/{self.holders[member].pid}/ns/net"]

    def command(self, words):
        member = words[1] if len(words) > 1 else 0
        return [*self.inside(member), SCRIPT, *words, *self.options, "--dir", self.home(member)]


class Faults:
    """Each fault is in force until its context ends."""

    def __init__(self, postgres, seed):
        self.postgres, self.random = postgres, random.Random(seed)
        self.old_disks, self.tables, self.counts = {}, itertools.count(), Counter()
        self.forgetful = None
        postgres.crash(*MEMBERS)
        for member in MEMBERS:
            self.change_disk(member, "current")
        postgres.run_on(MEMBERS, "up")
        programs = ("postgres", "patroni", "etcd", "guard")
        self.kinds = [
            *((fault, program) for fault in (self.kill, self.pause) for program in programs),
            (self.pause, *PROGRAMS),
            *((self.lag, process) for process in ("walreceiver", "walsender", "startup")),
            *((self.cut, what) for what in ("both", "one", "one way", "log", "reset", "etcd")),
            *((fault, disk) for fault in (self.crash, self.power_cut) for disk in DISKS),
        ]

    def run(self, count):
        """Draws the kinds without replacement, so that a short run has many."""
        waiting = []
        while (left := count - self.counts.total()) > 0:
            with ExitStack() as faults:
                for _ in range(min(left, self.random.choice((2, 3, 3, 4)))):
                    waiting = waiting or self.random.sample(self.kinds, len(self.kinds))
                    fault, *words = waiting.pop()
                    member = self.victim()
                    self.say(name := f"{fault.__name__} {' '.join(words)}", f"at member{member}")
                    self.counts[name] += 1
                    faults.enter_context(fault(member, *words))
                    time.sleep(self.random.choice(HOLDS_S))
            self.say("the faults have ended")
            if self.forgetful is not None or self.random.random() < 0.6:
                self.postgres.wait_until_redundant()
                self.say("the ledger is redundant")
                self.forgetful = None
        self.postgres.wait_until_redundant()

    def say(self, *words):
        print(time.strftime("%T"), *words, flush=True)

    def victim(self):
        member, wants_primary = self.random.choice(MEMBERS), self.random.random() < 0.4
        question = "SELECT pg_is_in_recovery()"
        primaries = (it for it in MEMBERS if self.postgres.sql(it, question, 1) == "f")
        return next(primaries, member) if wants_primary else member

    @contextmanager
    def kill(self, member, program):
        send(self.postgres.pids(member, program), signal.SIGKILL)
        yield

    @contextmanager
    def pause(self, member, *programs, title=""):
        pids = self.postgres.pids(member, *programs, title=title)
        send(pids, signal.SIGSTOP)
        yield
        # A process that has been killed meanwhile may have left its id to another.
        send(set(pids) & set(self.postgres.pids(member, *programs)), signal.SIGCONT)
        send([pid for pid in pids if self.is_paused_postgres(member, pid)], signal.SIGCONT)

    def is_paused_postgres(self, member, pid):
        with suppress(OSError):
            return Path(f"/proc/{pid}/cwd").readlink().is_relative_to(self.postgres.disk(member))

    def lag(self, member, process):
        return self.pause(member, "postgres", title=process)

    @contextmanager
    def cut(self, member, what):
        """Clients still reach every member, so a former primary still gets their writes."""
        others = [other for other in MEMBERS if other != member]
        others = others if what in ("both", "etcd") else [self.random.choice(others)]
        peers, port = "{%s}" % ",".join(map(self.postgres.host, others)), self.postgres.port
        ports = f"{port + 6}-{port + 11}" if what == "etcd" else f"{port}-{port + 2}"
        verdict = "reject with tcp reset" if what == "reset" else "drop"
        rules = [f"ip saddr {peers} drop"]
        if what == "one way":
            rules = [f"ip saddr {peers} tcp dport {port}-{port + 11} drop"]
        elif what in ("log", "reset", "etcd"):
            rules = [f"ip saddr {peers} tcp {end} {ports} {verdict}" for end in ("sport", "dport")]
        table = f"table ip cut{next(self.tables)}"
        chain = f"chain input {{ type filter hook input priority 0; {'; '.join(rules)}; }}"
        shell(f"echo '{table} {{ {chain}; }}' | nft -f -", *self.postgres.inside(member))
        yield
        shell(f"nft delete {table}", *self.postgres.inside(member))

    @contextmanager
    def crash(self, member, disk):
        self.postgres.crash(member)
        self.change_disk(member, disk)
        yield
        self.postgres.run("start", member)

    @contextmanager
    def power_cut(self, member, disk):
        """The last member to return is late."""
        self.postgres.crash(*MEMBERS)
        self.change_disk(member, disk)
        *early, late = self.random.sample(MEMBERS, 3)
        self.postgres.run_on(early, "start")
        yield
        self.postgres.run("start", late)

    def change_disk(self, member, disk):
        """Only one member forgets until the ledger is redundant again, so every commit survives."""
        if disk != "current" and self.forgetful in (None, member):
            self.forgetful = member
            old = self.old_disks.pop(member, None) if disk == "old" else None
            self.postgres.swap_disk(member, old)
            self.postgres.disk(member).mkdir(exist_ok=True)
            self.say(f"member{member} gets an {'old' if old else 'empty'} disk")
        if member not in self.old_disks and (self.postgres.disk(member) / "postgres").exists():
            self.old_disks[member] = self.postgres.copy_disk(member)


class Clients:
    """An analyst, and for each member a writer that tries it whether or not it is the primary."""

    def __init__(self, postgres, cluster):
        self.postgres, self.cluster = postgres, cluster
        self.numbers, self.commits, self.scans = itertools.count(), [], {}
        self.is_done, self.errors = threading.Event(), []
        postgres.sql(postgres.primary(), "CREATE TABLE commits (number bigint, padding text)")
        tasks = [(self.analyse,), *((self.write, member) for member in MEMBERS)]
        self.threads = [threading.Thread(target=self.repeat, args=it, daemon=True) for it in tasks]
        for thread in self.threads:
            thread.start()

    def repeat(self, task, *arguments):
        try:
            while not self.is_done.wait(0.5):
                task(*arguments)
        except BaseException as error:
            self.errors.append(error)

    def write(self, member):
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
        session = subprocess.Popen(self.postgres.psql(member), bufsize=0, **pipes)
        with session, suppress(BrokenPipeError), ExitStack() as stack:
            stack.callback(session.kill)
            while not self.is_done.wait(0.01):
                number = next(self.numbers)
                insert = f"INSERT INTO commits VALUES ({number}, repeat('x', 500)) RETURNING number"
                session.stdin.write(f"{insert};\n".encode())
                has_answer = select.select([session.stdout], [], [], COMMIT_TIMEOUT_S)[0]
                if not has_answer or session.stdout.readline() != b"%d\n" % number:
                    return
                self.commits.append(number)

    def analyse(self):
        submitted = self.cluster.run("scan", "submit", "--pheno", "height", "--json", check=False)
        if submitted.returncode == 0:
            scan = json.loads(submitted.stdout)["id"]
            self.scans[scan] = set()
            self.cluster.wait(scan, check=False)
            self.scans[scan] = self.rows(scan) or set()

    def rows(self, scan):
        file = self.cluster.state.parent / "rows.tsv"
        file.unlink(missing_ok=True)
        if self.cluster.run("scan", "results", scan, "--out", file, check=False).returncode == 0:
            return set(file.read_text().splitlines())

    def stop_and_check(self):
        count = len(self.commits)
        until(lambda: len(self.commits) > count, "a commit after the last fault")
        self.is_done.set()
        for thread in self.threads:
            thread.join()
        assert not self.errors, self.errors
        stored = self.postgres.sql(self.postgres.primary(), "SELECT number FROM commits").split()
        lost = set(self.commits) - set(map(int, stored))
        assert not lost, f"{len(lost)} of {len(self.commits)} acknowledged commits are lost"
        until(lambda: self.cluster.run("scan", "list", check=False).returncode == 0, "the ledger")
        for scan, rows in self.scans.items():
            assert self.cluster.outcome(scan)["state"] == "complete", scan
            assert rows <= self.rows(scan), f"{scan} has lost exported rows"
        assert any(self.scans.values()), "nothing was exported"
        rows = sum(len(rows) - 1 for rows in self.scans.values() if rows)
        return f"{len(self.commits)} commits, {len(self.scans)} scans and {rows} exported rows"


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("folder", type=Path, help="a new folder for the data, cluster and logs")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--faults", type=int, default=75)
    options = parser.parse_args()
    assert os.readlink("/proc/self/ns/net") != os.readlink(f"/proc/{os.getppid()}/ns/net"), __doc__

    folder = options.folder.resolve()
    data = synth(folder / "data", seed=options.seed, sites=3, people=900, variants=300)
    with NetworkedPostgres() as postgres, ExitStack() as stack:
        for member in MEMBERS:
            logs = postgres.home(member) / "logs", folder / f"logs{member}"
            stack.callback(shutil.copytree, *logs)
        cluster = Cluster(data, folder / "state", NO_ADMISSION, ledger=postgres.url, coordinators=2)
        faults = Faults(postgres, options.seed)
        stack.enter_context(cluster)
        clients = Clients(postgres, cluster)
        until(lambda: any(clients.scans.values()), "a first export")
        faults.run(options.faults)
        faults.say(f"{faults.counts.total()} faults lost none of", clients.stop_and_check())


if __name__ == "__main__":
    main()
