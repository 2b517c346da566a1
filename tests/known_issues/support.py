"""Steps that the tests of several subjects share."""

import os
import shutil
import subprocess
import time
from contextlib import contextmanager
from pathlib import Path

from e2e.cluster import cofit, paused, until
from e2e.settings import amend, settings_of
from operating.test_charter import is_accepted, new_analyst
from oracle import read_results

COORDINATOR, WORKER = "coordinator-1", "site01-worker-1"
HEIGHT, DISEASE = ("--pheno", "height"), ("--pheno", "disease")
# How long a hang is watched. A slow machine can only make a test fail as it is expected to.
PATIENCE_S = 8


def soon(condition, seconds=PATIENCE_S):
    """Whether `condition` comes true in time."""
    deadline = time.monotonic() + seconds
    while not (value := condition()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return bool(value)


def state(cluster, scan):
    return cluster.scan_status(scan)["state"]


def completes_soon(cluster, scan):
    return soon(lambda: state(cluster, scan) == "complete")


def answers_soon(cluster, *words, seconds=PATIENCE_S):
    """Whether a command of the analyst succeeds in time."""
    try:
        done = cofit(*words, "--profile", cluster.profile, check=False, timeout=seconds)
    except subprocess.TimeoutExpired:
        return False
    return done.returncode == 0


def finish(cluster, *words):
    """Runs a scan to its end, and returns its id."""
    scan = cluster.submit(*words)
    cluster.wait(scan)
    return scan


def try_export(cluster, scan):
    """Returns the finished command, and the published rows that it wrote."""
    out = cluster.state.parent / f"export-{time.monotonic_ns()}.tsv"
    done = cluster.run("scan", "results", scan, "--out", out, check=False)
    rows = read_results(out) if out.exists() else []
    return done, [row for row in rows if row["STATUS"] != "REFUSED"]


def published(cluster, scan):
    done, rows = try_export(cluster, scan)
    assert done.returncode == 0 and rows, done.stderr
    return rows


def estimates(cluster, *words):
    """The rows of a scan that have an estimate. One that is rejected or held has none."""
    done = cluster.run("scan", "submit", *words, "--site-timeout", "1h", check=False)
    if done.returncode != 0:
        return []
    scan = done.stdout.split()[0]
    if not cluster.outcome(scan)["published"]:
        return []
    return [row for row in published(cluster, scan) if row["STATUS"] == "OK"]


@contextmanager
def part_done(cluster, *words):
    """Submits a scan, and keeps a worker paused once some of its rows are published."""
    with paused(cluster.node(name=WORKER)["pid"]):
        scan = cluster.submit(*words)
        cluster.hold_midway(scan, WORKER)
        yield scan


def disk(cluster, name):
    return Path(cluster.node(name=name)["state_dir"])


def kill(cluster, *names):
    for name in names:
        cluster.kill(name)


def start_nodes(cluster, *names):
    for name in names:
        cluster.start(name)


def restart_with_clock(cluster, name, offset):
    """Restarts a node with a wall clock that is off, as by "+60d"."""
    (library,) = Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1")
    faked = {"LD_PRELOAD": str(library), "FAKETIME": offset}
    spared = {"FAKETIME_DONT_FAKE_MONOTONIC": "1", "NO_FAKE_STAT": "1"}
    cluster.kill(name)
    cofit("local", "start", "--state", cluster.state, name, env=os.environ | faked | spared)


def ledger(cluster, *words, at=None, check=False):
    return cofit("ledger", *words, "--ledger", at or cluster.state / "ledger", check=check)


def backup(cluster, name="backup"):
    ledger(cluster, "backup", folder := cluster.state.parent / name, check=True)
    return folder


def roll_back(cluster, copy):
    """Replaces the embedded ledger by a backup. The coordinators must be stopped."""
    (cluster.state / "ledger").rename(cluster.state.parent / "lost")
    ledger(cluster, "restore", copy, check=True)


def amend_charter(cluster, verb, *words):
    """Every node of a local cluster follows this one file."""
    cofit("charter", verb, cluster.state / "charter.toml", *words)


def new_key(path):
    return cofit("key", "new", path).stdout.strip()


def public_key(config):
    return cofit("key", "show", settings_of(config)["key"]).stdout.strip()


def own_charter(cluster, name):
    """Restarts a node on a copy of the charter, so that it follows no amendment of the others'."""
    copy = Path(shutil.copy(cluster.state / "charter.toml", cluster.state / f"{name}-charter.toml"))
    cluster.kill(name)
    amend(cluster.config(name), charter=copy)
    if name.endswith("gateway"):
        amend(cluster.config(name), accept_approved_amendments=False)
    cluster.start(name)
    return copy


def add_analyst(cluster, name):
    """Returns the new analyst's profile, once the coordinator accepts it."""
    profile = new_analyst(cluster, name, cluster.state / "charter.toml")
    until(lambda: is_accepted(profile), f"{name} to be accepted")
    return profile
