"""A client reaches a sound coordinator, and `scan wait` outlasts any outage."""

import signal
import subprocess

from e2e.cluster import COFIT
from faults.rig import signal_all

from .marker import inconclusive, known_issue, require
from .support import (
    COORDINATOR,
    HEIGHT,
    answers_soon,
    finish,
    ledger_helpers,
    soon,
)


@known_issue("only a scan's status has a time limit after which a client fails over", strict=False)
def test_the_list_of_scans_comes_from_the_coordinator_that_can_read_the_ledger(start, undo):
    cluster = start(coordinators=2)
    scan = finish(cluster, *HEIGHT)
    helpers = ledger_helpers(cluster, COORDINATOR)
    undo.callback(signal_all, helpers, signal.SIGCONT)
    signal_all(helpers, signal.SIGSTOP)
    if not answers_soon(cluster, "scan", "status", scan, seconds=20):
        inconclusive("a ledger helper was paused within a commit, which blocks both coordinators")
    require(answers_soon(cluster, "scan", "list", seconds=15), "the list has no answer")


@known_issue("a prefix of an id is resolved outside the endless retry of scan wait", strict=False)
def test_waiting_by_a_prefix_outlasts_an_outage_of_over_a_minute(start, undo):
    cluster = start()
    scan = finish(cluster, *HEIGHT)
    cluster.kill(COORDINATOR)
    command = [COFIT, "scan", "wait", scan[:6], "--profile", cluster.profile]
    waiting = undo.enter_context(subprocess.Popen(command))
    undo.callback(waiting.kill)
    require(not soon(lambda: waiting.poll() is not None, 65), "the command gives up")
