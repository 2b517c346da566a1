"""A local cluster, driven only through the `cofit` command. Needs nothing but Python itself.

    with Cluster(data, tmp_path / "state", rules=NO_ADMISSION) as cluster:
        results = cluster.scan("--pheno", "disease")

`COFIT_BIN` names the program to test. By default it is this checkout's release build.
"""

import json
import os
import shutil
import signal
import sqlite3
import subprocess
import time
from contextlib import closing, contextmanager, suppress
from functools import cache
from pathlib import Path

COFIT = Path(os.environ.get("COFIT_BIN", Path(__file__).parents[2] / "target/release/cofit"))

# Most tests have few sites, and form as many privacy groups of three as they can.
SMALL_GROUPS = {"min_group_size": 3}
# For scans that the sites would rightly hold, as in tiny cohorts. The carrier filter stays.
NO_ADMISSION = {"policy": "none", **SMALL_GROUPS}

# Only there to end a hang: far longer than anything takes on two busy cores.
HANG_TIMEOUT_S = 300


class Failed(AssertionError):
    """A command exited with an error."""

    def __init__(self, done: subprocess.CompletedProcess):
        super().__init__(f"{' '.join(done.args)} exited with {done.returncode}:\n{done.stderr}")
        self.stderr, self._done = done.stderr, done

    def __reduce__(self):
        """Lets the error reach the parent of a pool of processes."""
        return Failed, (self._done,)


@cache
def can_decline_intercepts(program):
    """Releases up to 0.4.0 lack the option, and run a model without site intercepts in any case."""
    return "--no-site-intercepts" in cofit("help", "scan", "submit", program=program).stdout


def with_intercepts_stated(words, program=None):
    """The sites of most cohorts differ in their traits, and a test that submits a model without site
    intercepts means that model. So this adds --no-site-intercepts to such a command."""
    is_submission = tuple(words[:2]) in (("scan", "submit"), ("study", "submit"))
    is_stated = {"--site-intercepts", "--no-site-intercepts"} & set(map(str, words))
    if is_submission and not is_stated and can_decline_intercepts(program):
        return (*words[:2], "--no-site-intercepts", *words[2:])
    return words


def cofit(*words, check=True, program=None, timeout=HANG_TIMEOUT_S, as_typed=False, **options):
    words = words if as_typed else with_intercepts_stated(words, program)
    command = [str(word) for word in (program or COFIT, *words)]
    done = subprocess.run(
        command,
        stdin=None if "input" in options else subprocess.DEVNULL,
        capture_output=True,
        text=True,
        timeout=timeout,
        **options,
    )
    assert "panicked at" not in done.stderr, done.stderr
    if check and done.returncode != 0:
        raise Failed(done)
    return done


def flags(**options):
    given = {f"--{name}": value for name, value in options.items() if value is not None}
    return [word for option in given.items() for word in option]


@cache
def has_groups_option(program):
    """Releases up to 0.4.0 lack the option, and always form as many privacy groups as they can."""
    return "--groups" in cofit("local", "up", "--help", program=program).stdout


def synth(out, program=None, *switches, **options):
    """`synth(out, sites=5, format="mixed")`; returns `out`. The dictionary is removed, because
    tests give the columns other meanings."""
    cofit("synth", "--out", out, *switches, *flags(**options), program=program, timeout=None)
    Path(out, "dictionary.tsv").unlink(missing_ok=True)
    return Path(out)


def until(condition, what, timeout=HANG_TIMEOUT_S, interval_s=0.02):
    """Polls `condition` until it gives something true, and returns that."""
    deadline = time.monotonic() + timeout
    while not (value := condition()):
        assert time.monotonic() < deadline, f"gave up waiting for {what}"
        time.sleep(interval_s)
    return value


def pause(pid):
    """Stops a process, and returns once none of its threads runs."""

    def has_stopped():
        with suppress(FileNotFoundError, ProcessLookupError):  # A thread has ended meanwhile.
            stats = (path.read_text() for path in Path(f"/proc/{pid}/task").glob("*/stat"))
            return all(stat.rpartition(")")[2].split()[0] == "T" for stat in stats)

    os.kill(pid, signal.SIGSTOP)
    until(has_stopped, f"process {pid} to stop", interval_s=0.001)


@contextmanager
def paused(pid):
    pause(pid)
    try:
        yield
    finally:
        os.kill(pid, signal.SIGCONT)


def take_turns(stopped, running, condition, what):
    """Lets a stopped process and a running one work in turns until `condition` holds, and leaves
    the first stopped. They never run together, so each turn is at most one round trip."""

    def turn():
        with paused(running):
            if condition():
                return True
            os.kill(stopped, signal.SIGCONT)
            time.sleep(0.02)
            pause(stopped)

    until(turn, what)


def audit_files(state_dir):
    """The files of a gateway's audit log, oldest first. The last is the open one, if it has one."""
    closed = sorted(Path(state_dir).glob("audit/*.log"))
    return [*closed, *Path(state_dir).glob("audit.open")]


def processes_under(folder):
    """The ids of the live processes whose command lines name something in this folder."""
    found, wanted = [], os.fsencode(folder)
    # A pattern would examine each process, and fail on one that is just ending.
    for pid in filter(str.isdigit, os.listdir("/proc")):
        with suppress(OSError):
            words = Path(f"/proc/{pid}/cmdline").read_bytes().split(b"\0")
            if any(word == wanted or wanted + b"/" in word for word in words):
                found.append(int(pid))
    return [pid for pid in found if pid != os.getpid()]


def require_no_node_under(folder):
    """Every node must be gone at once. A ledger's helpers end when they see that it has."""
    for pid in processes_under(folder):
        with suppress(OSError):
            program = Path(f"/proc/{pid}/cmdline").read_bytes().split(b"\0")[0]
            assert program in (b"", b"cofit-ledger-helper"), f"{program} is still running"
    until(lambda: not processes_under(folder), "the ledger's helpers to end", 10)


class Cluster:
    """`options` go to `local up`: workers, threads, coordinators, ledger, policy, register, groups.

    `rules` become `--rule` options, except that a "policy" among them becomes `--policy`.
    With a "min_group_size" among them, `groups` is "most" unless it is given.
    Several coordinators share one database. `standby=True` gives two with a database each.
    """

    def __init__(self, data, state, rules=None, program=None, timeout=HANG_TIMEOUT_S, **options):
        self.data, self.state = Path(data).resolve(), Path(state).resolve()
        self.profile = self.state / "analyst.toml"
        if options.pop("standby", False):
            options["coordinators"] = 2
        elif options.get("coordinators", 1) > 1 and not options.get("ledger"):
            options["ledger"] = self.state / "ledger"
        self.rules, self.program, self.timeout = dict(rules or {}), program, timeout
        self.options = {"threads": 1, "policy": self.rules.pop("policy", None), **options}
        if "min_group_size" in self.rules:
            self.options.setdefault("groups", "most")

    def __enter__(self):
        try:
            self.up()
        except BaseException:
            self.close()
            raise
        return self

    def __exit__(self, *_):
        self.close()

    def run(self, *words, check=True, **options):
        """Any command, as this cluster's analyst."""
        env = {**os.environ, "COFIT_PROFILE": str(self.profile)}
        env["COFIT_PAUSE_POINTS"] = str(self.state / "pause-points")
        options |= {"program": self.program, "timeout": self.timeout, "env": env}
        return cofit(*words, check=check, **options)

    def as_approver(self, *words, check=True):
        """Any command, as this cluster's approver."""
        return self.run(*words, "--profile", self.state / "approver.toml", check=check)

    def up(self):
        rules = [word for item in self.rules.items() for word in ("--rule", "%s=%s" % item)]
        options = dict(self.options)
        if options.get("groups") and not has_groups_option(self.program):
            del options["groups"]
        return self.run("local", "up", self.data, *flags(state=self.state, **options), *rules)

    def down(self):
        self.run("local", "down", "--state", self.state)

    def close(self):
        """Leaves no process behind, even if the cluster is broken or paused."""
        try:
            self._signal_all(signal.SIGCONT)
            self.run("local", "down", "--state", self.state, check=False)
        finally:
            self._signal_all(signal.SIGKILL)

    def _signal_all(self, number):
        for pid in processes_under(self.state):
            with suppress(ProcessLookupError):
                os.kill(pid, number)

    def status(self):
        return json.loads(self.run("local", "status", "--state", self.state, "--json").stdout)

    def nodes(self, **wanted):
        """`nodes(role="gateway", site="site01")`, as `local status` lists them."""
        return [node for node in self.status()["nodes"] if wanted.items() <= node.items()]

    def node(self, **wanted):
        (node,) = self.nodes(**wanted)
        return node

    def config(self, name):
        return self.state / "config" / f"{name}.toml"

    def log(self, name):
        return Path(self.node(name=name)["state_dir"], "node.log").read_text()

    def signal(self, name, number):
        os.kill(self.node(name=name)["pid"], number)

    def kill(self, name):
        self.signal(name, signal.SIGKILL)
        until(lambda: self.node(name=name)["pid"] is None, f"{name} to die")

    def start(self, name):
        self.run("local", "start", "--state", self.state, name)

    def confirm_columns(self, *submissions):
        """Has every site declare true the columns on which it has been outvoted, so far or in dry
        runs of these `submissions`."""
        for arguments in submissions:
            self.run("scan", "submit", *arguments, "--dry-run", check=False)
        for gateway in self.nodes(role="gateway"):
            settings = self.config(gateway["name"])
            cofit("phenotypes", "confirm", "--gateway", settings, program=self.program)

    def submit(self, *arguments):
        return json.loads(self.run("scan", "submit", *arguments, "--json").stdout)["id"]

    def scan_status(self, scan_id):
        """The confirmed status, or else one that names the sites which are away."""

        def ask():
            done = self.run("scan", "status", scan_id, "--json", check=False)
            status = json.loads(done.stdout or "{}")
            if status.get("unconfirmed", False) != (done.returncode != 0):
                raise Failed(done)
            return (done.returncode == 0 or "; not ready: " in done.stderr) and status

        return until(ask, "the sites to confirm the status")

    def wait(self, scan_id, check=True):
        return self.run("scan", "wait", scan_id, check=check)

    def outcome(self, scan_id):
        """Waits until a scan has ended or is held, and returns its status."""
        return json.loads(self.run("scan", "wait", scan_id, "--json", check=False).stdout)

    def confirm_lists(self, scan_id):
        """Until a scan ends, confirms the sites' withdrawal lists whenever its status asks for that."""

        def has_ended():
            status = self.scan_status(scan_id)
            if "cofit withdrawals confirm-list" in (status["reason"] or ""):
                for node in self.nodes(role="gateway"):
                    cofit("withdrawals", "confirm-list", "--gateway", self.config(node["name"]))
            return status["state"] not in ("queued", "running")

        until(has_ended, "the scan to end")

    def approve(self, scan_id, reason="for a test"):
        return self.as_approver("scan", "approve", scan_id, "--reason", reason)

    def rebuild(self):
        return json.loads(self.as_approver("history", "rebuild", "--json").stdout)

    @contextmanager
    def only_one(self, name):
        """While the block lasts, only one piece of work passes the coordinators' pause point."""
        point = self.state / "pause-points" / name
        point.mkdir(parents=True)
        (point / "permit").touch()
        try:
            yield
        finally:
            shutil.rmtree(point)

    def hold_midway(self, scan_id, name):
        """Lets a paused node work until more of the scan's rows are out, and leaves it paused.

        The node and the coordinator take turns, so a job advances by at most one round trip in a
        turn, however fast the machine is. The coordinator starts further batches only when some
        are in the ledger, and the node gets no turn after that. So the scan cannot finish, if it
        runs alone and has more batches than the first window: about 20, or 10,000 variants.
        """
        node, coordinator = self.node(name=name)["pid"], self.node(role="coordinator")["pid"]
        before, published = self._batches_in_ledger(scan_id), self.scan_status(scan_id)["published"]
        take_turns(node, coordinator, lambda: self._batches_in_ledger(scan_id) > before, "a batch")
        until(lambda: self.scan_status(scan_id)["published"] > published, "its rows")
        status = self.scan_status(scan_id)
        assert status["state"] == "running" and status["published"] < status["variants"], status

    def _batches_in_ledger(self, scan_id):
        location = f"file:{self.state}/ledger/ledger.sqlite?mode=ro"
        with closing(sqlite3.connect(location, uri=True, timeout=self.timeout)) as ledger:
            query = "SELECT count(*) FROM entries WHERE kind = 'batch' AND name = ?"
            return ledger.execute(query, [scan_id]).fetchone()[0]

    def results(self, scan_id, out=None):
        """Exports what is published so far, and returns the file."""
        out = out or self.state.parent / f"{self.state.name}-{scan_id}.tsv"
        self.run("scan", "results", scan_id, "--out", out)
        return Path(out)

    def scan(self, *arguments):
        """Submits, waits, and returns the results file."""
        scan_id = self.submit(*arguments)
        self.wait(scan_id)
        return self.results(scan_id)


class ConfirmingCluster(Cluster):
    """A cluster whose sites' columns truly differ, so that their operators confirm them when asked."""

    def submit(self, *arguments):
        scan_id = super().submit(*arguments)

        def decided():
            status = self.scan_status(scan_id)
            return (status["state"] not in ("queued", "running") or status["people"]) and status

        if "cofit phenotypes confirm" not in (until(decided, "a verdict")["reason"] or ""):
            return scan_id
        self.confirm_columns()
        return super().submit(*arguments)
