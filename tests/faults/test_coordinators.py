"""Two coordinators. The one that holds a scan fails, and the other must finish it."""

import time
from contextlib import ExitStack

import pytest
from e2e.cluster import until

from .stages import LINEAR, LOGISTIC, half_done, submit


@pytest.fixture
def rig(new_rig):
    return new_rig(coordinators=2)


def fail(rig, how, name):
    return {
        "killed": lambda: rig.dead(name, disk="empty"),
        "paused": lambda: rig.paused(name),
        "cut off from all": lambda: rig.cut([*rig.sites, None], [name]),
        "cut off from one site": lambda: rig.cut(["site02"], [name]),
    }[how]()


@pytest.mark.parametrize("how", ["killed", "paused", "cut off from all", "cut off from one site"])
def test_the_other_finishes_the_scan(rig, how):
    with ExitStack() as outage:
        with half_done(rig, "site05", *LOGISTIC) as scan:
            outage.enter_context(fail(rig, how, rig.holder(scan)))
        assert rig.client.wait(scan, timeout_s=120)
        assert rig.client.wait(submit(rig, *LINEAR), timeout_s=120)
        assert rig.client.export(scan)
    assert rig.client.wait(submit(rig, *LINEAR))
    rig.check()


def test_one_that_wakes_while_the_other_runs_its_scan_is_fenced_off(rig):
    """It wakes to a socket full of uploads for rounds that it had opened."""
    with ExitStack() as asleep:
        with half_done(rig, "site05", *LOGISTIC) as scan:
            sleeper = rig.holder(scan)
            asleep.enter_context(rig.paused(sleeper))
            (other,) = set(rig.named("coordinator")) - {sleeper}
            held = ExitStack()
            held.enter_context(rig.paused("site01-worker-1"))
        with held:
            until(lambda: rig.holder(scan) == other, "the lease to pass")
            asleep.close()
            time.sleep(3)
    assert rig.client.wait(scan)
    rig.check()


def test_a_scan_whose_id_was_printed_outlives_them_both(rig):
    with rig.paused("site01-worker-1"):
        scan = submit(rig, *LINEAR)
        rig.restart(*rig.named("coordinator"), disk="empty")
    assert rig.client.wait(scan)
    rig.check()
