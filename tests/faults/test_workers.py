"""A worker's chunks go to others. In each test the scan must end while the fault still lasts."""

from contextlib import ExitStack

import pytest
from e2e.cluster import until

from .stages import LOGISTIC, half_done, submit


@pytest.fixture
def rig(new_rig):
    return new_rig(workers=2)


def started(rig):
    """A scan that has got as far as it can without site01's workers."""
    scan, other = submit(rig, *LOGISTIC), rig.network.links["site06"]
    before = other.sent_bytes
    until(lambda: other.sent_bytes > before + 20_000, "the first rounds")
    return scan


def test_one_hangs_with_requests_in_flight(rig):
    with rig.paused("site01-worker-1"):
        with rig.paused("site01-worker-2"):
            scan = started(rig)
        assert rig.client.wait(scan)
    assert rig.client.wait(submit(rig, *LOGISTIC))
    rig.check()


def test_one_dies_with_requests_in_flight(rig):
    with ExitStack() as lasting:
        with rig.paused(*rig.named("worker", "site01")):
            scan = started(rig)
            lasting.enter_context(rig.dead("site01-worker-1", disk="empty"))
        assert rig.client.wait(scan)
    rig.check()


def test_one_is_very_slow(rig):
    with rig.throttled("site01-worker-1", share=0.002, period_s=1):
        assert rig.client.wait(submit(rig, *LOGISTIC))
    rig.check()


def test_a_new_worker_does_all_that_is_left(rig):
    with rig.paused(*rig.named("worker", "site01")):
        scan = started(rig)
        with rig.extra_worker("site01"):
            assert rig.client.wait(scan)
    rig.check()


def test_all_leave_and_come_back(rig):
    with half_done(rig, "site04", *LOGISTIC) as scan:
        rig.restart(*rig.named("worker"), disk="empty")
    assert rig.client.wait(scan)
    rig.check()
