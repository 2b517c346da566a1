"""A coordinator that has been replaced does not serve an analyst whom its successor has revoked."""

from contextlib import ExitStack

from e2e.cluster import synth
from faults.rig import Rig
from faults.test_replaced_coordinator import revoked_at_the_replacement

from .marker import known_issue, require
from .support import PATIENCE_S, soon


@known_issue("it cannot tell its replacement from an outage, during which it serves its rows")
def test_a_replaced_coordinator_that_reaches_nobody_refuses_a_revoked_analyst(tmp_path):
    data = synth(tmp_path / "data", sites=3, people=1500, variants=100)
    with Rig(data, tmp_path / "rig", old_disks=False) as rig, ExitStack() as undo:
        is_refused = revoked_at_the_replacement(rig, undo, is_reachable=False)
        # An export that only timed out is no refusal.
        is_lasting = soon(lambda: all(is_refused() for _ in range(3)), 2 * PATIENCE_S)
        require(is_lasting, "the revoked analyst gets the rows")
