"""Published results are served to every analyst, whatever has happened since."""

from faults.test_reserved_blocks import disk_with_reserve, fill_with_reserve, without_reserve
from operating.support import names

from .marker import known_issue, require
from .support import (
    COORDINATOR,
    HEIGHT,
    answers_soon,
    finish,
    kill,
    start_nodes,
)


def require_served(cluster, scan):
    words = ("scan", "results", scan, "--out", cluster.state.parent / "served.tsv")
    require(answers_soon(cluster, *words), "the published rows are not served")


@known_issue("after a restart of most nodes, the coordinator must hear every site")
def test_results_are_served_after_a_power_cut_that_one_site_does_not_survive(start):
    cluster = start(sites=6)
    scan, nodes = finish(cluster, *HEIGHT), [COORDINATOR, *names(cluster, "gateway")]
    kill(cluster, *nodes)
    start_nodes(cluster, *nodes[:-1])
    require_served(cluster, scan)


@known_issue("SQLite frees the index of its log when it opens it, and cannot get that room back")
def test_a_coordinator_serves_results_after_root_has_filled_its_disk(start, undo, tmp_path):
    disk = undo.enter_context(disk_with_reserve(tmp_path))
    cluster = start(ledger=disk / "ledger")
    scan = finish(cluster, *HEIGHT)
    cluster.kill(COORDINATOR)
    fill_with_reserve(disk)
    without_reserve("local", "start", "--state", cluster.state, COORDINATOR, check=False)
    require_served(cluster, scan)
