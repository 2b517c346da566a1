"""Published results are served to every analyst, whatever has happened since."""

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


@known_issue("one of several coordinators gives no answer that the sites have not confirmed")
def test_two_coordinators_serve_a_complete_scan_while_most_sites_are_away(start):
    cluster = start(coordinators=2)
    scan = finish(cluster, *HEIGHT)
    kill(cluster, "site01-gateway", "site02-gateway")
    require_served(cluster, scan)


@known_issue("one of several coordinators gives no status that the sites have not confirmed")
def test_two_coordinators_say_why_a_scan_waits_while_most_sites_are_away(start):
    cluster = start(coordinators=2)
    cluster.kill("site03-worker-1")
    scan = cluster.submit(*HEIGHT)
    kill(cluster, "site01-gateway", "site02-gateway")
    done = cluster.run("scan", "status", scan, check=False)
    require("site03" in done.stdout, done.stderr)
