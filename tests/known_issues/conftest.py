import signal
from contextlib import ExitStack

import pytest
from e2e.cluster import NO_ADMISSION, Cluster, processes_under, synth
from faults.rig import CannotMount, Rig, signal_all


@pytest.fixture
def undo(tmp_path):
    """What a test enters here is left when it ends, and no process in its folder outlives it."""
    try:
        with ExitStack() as stack:
            yield stack
    finally:
        signal_all(processes_under(tmp_path), signal.SIGKILL)


@pytest.fixture
def start(undo, tmp_path):
    """Starts a cluster on `data`, or else on synthetic cohorts. A test calls it in its own body,
    so that the time limit covers the start."""

    def start(data=None, rules=NO_ADMISSION, sites=3, variants=200, **options):
        data = data or synth(tmp_path / "data", sites=sites, people=500 * sites, variants=variants)
        return undo.enter_context(Cluster(data, tmp_path / "state", rules, **options))

    return start


@pytest.fixture
def start_rig(undo, tmp_path):
    def start_rig(variants, **options):
        data = synth(tmp_path / "data", sites=3, people=1500, variants=variants)
        try:
            return undo.enter_context(Rig(data, tmp_path / "rig", old_disks=False, **options))
        except CannotMount:
            pytest.skip("filling a disk needs the right to mount a small one")

    return start_rig
