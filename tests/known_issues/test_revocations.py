"""A revoked analyst reads nothing, even while the ledger is damaged."""

import shutil

from e2e.cluster import cofit
from e2e.settings import amend
from faults.test_damaged_events import add_ben, consortium, remove_ben_in_the_ledger_only
from faults.test_ledger_damage import damage, stop_coordinator
from faults.test_rollbacks import GATEWAYS
from operating.support import restart

from .marker import known_issue, require
from .support import COORDINATOR, DISEASE, HEIGHT, finish, soon

SECOND, GRACE_S = "coordinator-2", 3


def is_refused_soon(who, scan, out):
    export = ("scan", "results", scan, "--out", out, "--profile", who)
    return soon(lambda: cofit(*export, check=False).returncode, GRACE_S)


@known_issue("no edition can be added to a ledger with a damaged event", strict=False)
def test_a_revocation_reaches_the_other_coordinator_while_an_event_is_damaged(start, tmp_path):
    cluster = start(variants=30, coordinators=2)
    ben, scan = add_ben(cluster), finish(cluster, *HEIGHT)
    finish(cluster, *DISEASE)
    for gateway in GATEWAYS:
        amend(cluster.config(gateway), accept_approved_amendments=False)
        restart(cluster, gateway)
    cluster.kill(SECOND)
    stop_coordinator(cluster)
    damage(cluster.state / "ledger", "name LIKE 'submission/%'", mask=255)
    own = shutil.copy(cluster.state / "charter.toml", tmp_path / "own.toml")
    amend(cluster.config(COORDINATOR), charter=own)
    cofit("charter", "remove", own, "--analyst", "ben")
    cluster.start(COORDINATOR)
    cluster.start(SECOND)
    require(is_refused_soon(ben, scan, tmp_path / "rows.tsv"), "the removed analyst exports rows")


@known_issue("no readable entry names the edition that the coordinator lacks", strict=False)
def test_a_damaged_edition_and_endorsement_let_no_revoked_analyst_read(undo, tmp_path):
    cluster = undo.enter_context(consortium(tmp_path))
    scan, ben = cluster.finish(*HEIGHT), add_ben(cluster)
    remove_ben_in_the_ledger_only(cluster)
    stop_coordinator(cluster)
    damage(cluster.state / "ledger", "name = 'charter/2'", mask=255)
    damage(cluster.state / "ledger", "name LIKE 'charter/2/%'", mask=255)
    cluster.start(COORDINATOR)
    require(is_refused_soon(ben, scan, tmp_path / "rows.tsv"), "the removed analyst exports rows")
