"""A keeper's deletion that hangs on its archive until after a recall."""

import shutil
from contextlib import ExitStack

from e2e.cluster import until
from faults.failing_disk import FailingDisk
from faults.test_retirement import SITES, count_bodies, give_archives, move  # noqa: F401
from faults.test_setting_aside import closed

from .marker import known_issue, require
from .support import COORDINATOR, HEIGHT, finish, soon


@known_issue("A keeper deletes whenever its archive answers, however long ago it was asked to.")
def test_no_keeper_deletes_the_rows_of_a_recalled_scan(start, give_archives, tmp_path):  # noqa: F811
    give_archives(cluster := start())
    disk = FailingDisk(tmp_path)
    for site in SITES:
        disk.restart(cluster, f"{site}-gateway")
    cluster.scan = finish(cluster, *HEIGHT)
    with ExitStack() as hang:
        with closed(cluster, "delete-retired") as wait:
            move(cluster, "retire")
            wait()
            hang.enter_context(disk.fault("stall", ".rows"))
        until(lambda: disk.calls() >= len(SITES), "the archives to hang")
        move(cluster, "recall")
        cluster.kill(COORDINATOR)
        shutil.rmtree(cluster.state / "ledger")
    is_deleted = soon(lambda: 0 in (count_bodies(cluster) or []), 60)
    require(not is_deleted, "a keeper has deleted rows after their recall was confirmed")
