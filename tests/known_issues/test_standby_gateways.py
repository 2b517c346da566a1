"""Rows that only standby gateways have kept."""

import shutil

from e2e.cluster import NO_ADMISSION, until
from faults.test_standby_gateway import Standby

from .marker import known_issue, require
from .support import COORDINATOR, HEIGHT, answers_soon, finish, kill, soon, start_nodes


@known_issue(
    "A standby counts as a keeper, and gives no rows while its primary serves.", strict=False
)
def test_rows_that_only_standbys_have_are_served_after_a_lost_database(start, undo, tmp_path):
    """On an overloaded machine a sixth site stands in for a slow keeper, and then has the rows."""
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
    start_nodes(cluster, *(pair.primary for pair in pairs), COORDINATOR)
    for pair in pairs:
        pair.wait_until_served_by("primary")
    export = ("scan", "results", scan, "--out", tmp_path / "rows.tsv")
    is_served = soon(lambda: answers_soon(cluster, *export), 20)
    kill(cluster, pairs[0].primary)
    until(lambda: answers_soon(cluster, *export), "a standby to give the rows back")
    require(is_served, "the rows came back only once a primary was stopped")
