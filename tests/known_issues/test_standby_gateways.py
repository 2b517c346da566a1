"""Rows that only standby gateways have kept."""

import shutil

from e2e.cluster import NO_ADMISSION, until
from faults.test_keepers import copy_of, kept_bodies
from faults.test_standby_gateway import Standby

from .marker import inconclusive, known_issue, require
from .support import COORDINATOR, HEIGHT, answers_soon, finish, kill, soon, start_nodes


@known_issue("A standby counts as a keeper, and gives no rows while its primary serves.")
def test_rows_that_only_standbys_have_are_served_after_a_lost_database(start, undo, tmp_path):
    cluster = start(rules={**NO_ADMISSION, "min_group_size": 5}, sites=10)
    group = cluster.status()["groups"][0]
    pairs = [Standby(cluster, site) for site in group]
    for pair in pairs:
        undo.enter_context(pair.running())
    for pair in pairs:
        kill(cluster, pair.primary)
        pair.wait_until_served_by("standby")
    scan = finish(cluster, *HEIGHT, "--sites", ",".join(group))
    kill(cluster, COORDINATOR)
    shutil.rmtree(cluster.state / "ledger")
    gateways = [node["name"] for node in cluster.nodes(role="gateway")]
    kill(cluster, *(others := set(gateways) - {pair.primary for pair in pairs}))
    if any(kept_bodies(copy_of(cluster, name.removesuffix("-gateway"))) for name in others):
        inconclusive("another site has stood in for a slow keeper")
    takeovers = cluster.log(COORDINATOR).count("gateway=standby")
    start_nodes(cluster, *gateways, COORDINATOR)
    for pair in pairs:
        pair.wait_until_served_by("primary")
    export = ("scan", "results", scan, "--out", tmp_path / "rows.tsv")
    is_served = soon(lambda: answers_soon(cluster, *export), 20)
    if cluster.log(COORDINATOR).count("gateway=standby") > takeovers:
        inconclusive("a standby has served in the place of a slow primary")
    kill(cluster, pairs[0].primary)
    until(lambda: answers_soon(cluster, *export), "a standby to give the rows back")
    require(is_served, "the rows came back only once a primary was stopped")
