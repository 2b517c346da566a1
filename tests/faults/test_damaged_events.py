"""A damaged event about the charter or a loss admits nobody, and its repair is enough."""

import shutil

import pytest
from e2e.cluster import NO_ADMISSION, cofit, synth, until
from e2e.settings import amend
from operating.support import restart
from operating.test_charter import is_accepted, new_analyst

from .test_ledger_damage import damage, failure, stop_coordinator
from .test_rollbacks import DISEASE, GATEWAYS, HEIGHT, HUB, Consortium


def consortium(folder):
    data = synth(folder / "data", sites=3, people=900, variants=30)
    return Consortium(data, folder / "state", NO_ADMISSION)


@pytest.fixture
def cluster(tmp_path):
    with consortium(tmp_path) as cluster:
        yield cluster


def add_ben(cluster):
    ben = new_analyst(cluster, "ben", cluster.state / "charter.toml", "--approver", "ben")
    until(lambda: is_accepted(ben), "the new approver to be accepted")
    return ben


def remove_ben_in_the_ledger_only(cluster):
    """Returns a charter file that still lists ben, which the coordinator uses from its next start."""
    file, folder = cluster.state / "charter.toml", cluster.state.parent
    stop_coordinator(cluster)
    amend(cluster.config(HUB), charter=(own := shutil.copy(file, folder / "own.toml")))
    for gateway in GATEWAYS:
        amend(cluster.config(gateway), accept_approved_amendments=False)
        restart(cluster, gateway)
    cofit("charter", "remove", own, "--analyst", "ben")
    cluster.start(HUB)
    cluster.finish(*HEIGHT)
    amend(cluster.config(HUB), charter=(old := shutil.copy(file, folder / "old.toml")))
    return old


def is_noted_as_rolled_back(cluster):
    return cluster.value("SELECT holder FROM leases WHERE name LIKE 'rolled back%'")


def damage_an_accepted_loss(cluster):
    """The sites return with their positions from before the acceptance. Returns a sound backup."""
    cluster.lose_a_scan()
    cluster.stop(*GATEWAYS)
    positions = {path: path.read_bytes() for path in map(cluster.position, GATEWAYS)}
    cluster.launch(*GATEWAYS, HUB)
    cluster.accept_loss()
    cluster.finish(*HEIGHT)
    stop_coordinator(cluster)
    cluster.stop(*GATEWAYS)
    for path, position in positions.items():
        path.write_bytes(position)
    sound = cluster.backup("sound")
    damage(cluster.state / "ledger", "name LIKE 'loss/%'", mask=255)
    cluster.launch(*GATEWAYS, HUB)
    return sound


def test_amending_an_old_charter_file_lets_no_revoked_analyst_read(cluster, tmp_path):
    scan, ben = cluster.finish(*HEIGHT), add_ben(cluster)
    old = remove_ben_in_the_ledger_only(cluster)
    stop_coordinator(cluster)
    entry = damage(cluster.state / "ledger", "name = 'charter/2'", mask=255)
    new_analyst(cluster, "cy", old)
    cluster.start(HUB)
    export = ("scan", "results", scan, "--out", tmp_path / "rows.tsv")
    assert entry in failure(cofit(*export, "--profile", ben, check=False))


def test_a_revoked_approver_accepts_no_loss_while_that_edition_is_damaged(cluster):
    ben = add_ben(cluster)
    remove_ben_in_the_ledger_only(cluster)
    cluster.lose_a_scan()
    entry = damage(cluster.state / "ledger", "name = 'charter/2'", mask=255)
    cluster.start(HUB)
    accept = ("ledger", "accept-loss", "--reason", "a fire")
    assert entry in failure(cofit(*accept, "--profile", ben, check=False))


def test_a_damaged_first_edition_of_an_amended_charter_stops_no_export(cluster):
    add_ben(cluster)
    scan = cluster.finish(*DISEASE)
    stop_coordinator(cluster)
    damage(cluster.state / "ledger", "name = 'charter/0'", mask=255)
    cluster.start(HUB)
    cluster.results(scan)


def test_the_ledger_is_served_once_a_damaged_acceptance_of_a_loss_is_repaired(cluster):
    sound = damage_an_accepted_loss(cluster)
    until(lambda: is_noted_as_rolled_back(cluster), "the note of a rollback")
    cluster.ledger("repair", sound)
    until(lambda: is_accepted(cluster.profile), "the repaired ledger to be served")
    until(lambda: not cluster.ledger("check").returncode, "the note to be removed")
