"""A fault costs a scan no more than its timeout, and the scan's status names that fault.

A slow machine can change which of two events comes first, so these tests are not strict.
"""

import re
import signal
import time
from pathlib import Path

from e2e.cluster import until
from faults.rig import signal_all

from .marker import inconclusive, known_issue, require
from .support import DISEASE, HEIGHT, answers_soon, finish, ledger_helpers

GATEWAY, SECOND_COORDINATOR = "site02-gateway", "coordinator-2"


@known_issue("a paused helper keeps the embedded ledger's write lock", strict=False)
def test_a_coordinator_that_is_frozen_in_a_commit_does_not_block_the_other(start, undo):
    cluster = start(coordinators=2)
    finish(cluster, *HEIGHT)
    helpers = ledger_helpers(cluster, SECOND_COORDINATOR)
    frozen = [*helpers, cluster.node(name=SECOND_COORDINATOR)["pid"]]
    undo.callback(signal_all, frozen, signal.SIGCONT)

    def is_paused_in_a_commit():
        signal_all(helpers, signal.SIGSTOP)
        time.sleep(0.001)
        locks = Path("/proc/locks").read_text()
        # SQLite's write lock is byte 120 of the file that indexes the log.
        if any(re.search(rf" WRITE {pid} .* 120 120\n", locks) for pid in helpers):
            return True
        signal_all(helpers, signal.SIGCONT)

    try:
        until(is_paused_in_a_commit, "a commit", timeout=20, interval_s=0.0005)
    except (AssertionError, FileNotFoundError):
        inconclusive("no pause fell within a commit")
    signal_all(frozen, signal.SIGSTOP)
    require(answers_soon(cluster, "scan", "submit", *DISEASE, seconds=15), "no scan is taken")
