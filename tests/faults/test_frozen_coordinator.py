"""A coordinator that is frozen with all its processes blocks no other on its embedded ledger."""

import re
import signal
import time
from contextlib import suppress
from pathlib import Path

from e2e.cluster import NO_ADMISSION, processes_under, synth, until

from .rig import signal_all
from .test_rollbacks import DISEASE, HEIGHT, HUB, Consortium


def ledger_helpers(cluster, name):
    """The ids of the processes through which a coordinator uses the embedded ledger."""

    def is_child(pid):
        with suppress(OSError):
            return f"\nPPid:\t{parent}\n" in Path(f"/proc/{pid}/status").read_text()

    parent = cluster.node(name=name)["pid"]
    return list(filter(is_child, processes_under(cluster.state / "ledger")))


def test_a_coordinator_that_is_frozen_in_a_commit_does_not_block_the_other(tmp_path):
    data = synth(tmp_path / "data", sites=3, people=1500, variants=200)
    with Consortium(data, tmp_path / "state", NO_ADMISSION, coordinators=2) as cluster:
        cluster.finish(*HEIGHT)
        # A coordinator keeps committing while it looks for the others that share its database.
        cluster.stop(HUB, "coordinator-2")
        cluster.start("coordinator-2")
        cluster.run("scan", "list")
        helpers = ledger_helpers(cluster, "coordinator-2")
        frozen = [*helpers, cluster.node(name="coordinator-2")["pid"]]

        def is_paused_in_a_commit():
            signal_all(helpers, signal.SIGSTOP)
            time.sleep(0.001)
            locks = Path("/proc/locks").read_text()
            # SQLite's write lock is byte 120 of the file that indexes the log.
            if any(re.search(rf" WRITE {pid} .* 120 120\n", locks) for pid in helpers):
                return True
            signal_all(helpers, signal.SIGCONT)

        try:
            until(is_paused_in_a_commit, "a commit", interval_s=0.0005)
            signal_all(frozen, signal.SIGSTOP)
            cluster.start(HUB)
            rows = cluster.results(scan := cluster.finish(*DISEASE)).read_bytes()
        finally:
            signal_all(frozen, signal.SIGCONT)
        cluster.kill(HUB)
        assert cluster.results(scan).read_bytes() == rows
        cluster.finish(*HEIGHT, "--covar", "age")
        cluster.ledger("check", check=True)
