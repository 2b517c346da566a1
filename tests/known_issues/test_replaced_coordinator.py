"""A coordinator that has been replaced does not show its scans as they once were."""

from contextlib import ExitStack

from e2e.cluster import synth
from faults.rig import Rig
from faults.test_replaced_coordinator import replace_the_coordinator

from .marker import known_issue, require


@known_issue(
    "the status of an unfinished scan needs no confirmation, so that it can name absent sites"
)
def test_a_replaced_sole_coordinator_does_not_show_a_finished_scan_as_waiting(tmp_path):
    data = synth(tmp_path / "data", sites=3, people=1500, variants=100)
    with Rig(data, tmp_path / "rig", old_disks=False) as rig, ExitStack() as undo:
        cluster = rig.cluster
        cluster.kill("site01-worker-1")
        scan = cluster.submit("--pheno", "height")
        moved = replace_the_coordinator(rig, undo)
        cluster.start("site01-worker-1")
        cluster.wait(scan)
        moved.remove(None)
        for position in cluster.state.glob("*.position"):
            position.unlink()
        answer = cluster.run("scan", "status", scan, check=False)
        require(answer.returncode or "complete" in answer.stdout.split(), answer.stdout)
