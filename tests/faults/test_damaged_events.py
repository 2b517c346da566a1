"""A damaged event about the charter or a loss is fetched again from the sites, and admits nobody."""

import shutil

import pytest
from e2e.cluster import NO_ADMISSION, cofit, synth, until
from e2e.settings import amend
from operating.support import restart
from operating.test_charter import is_accepted, new_analyst

from .test_ledger_damage import damage, failure, stop_coordinator, tables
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


def export(cluster, scan, who):
    out = cluster.state.parent / "rows.tsv"
    return cofit("scan", "results", scan, "--out", out, "--profile", who, check=False)


@pytest.mark.parametrize(
    "harm",
    [
        "UPDATE entries SET body = x'00' WHERE name = 'charter/0'",
        "UPDATE entries SET body = x'00' WHERE name = 'charter/2'",
        "UPDATE entries SET name = NULL, body = x'' WHERE name LIKE 'charter/2%'",
        "UPDATE entries SET body = zeroblob(length(body)) WHERE name LIKE 'made plan/%'",
    ],
    ids=["first edition", "revocation", "revocation and its names", "plan"],
)
def test_damage_and_an_amended_old_charter_undo_no_revocation_and_change_no_export(cluster, harm):
    scan, ben = cluster.finish(*DISEASE), add_ben(cluster)
    rows = cluster.unseen_rows(scan)
    old = remove_ben_in_the_ledger_only(cluster)
    stop_coordinator(cluster)
    with tables(cluster.state / "ledger") as db:
        assert db.execute(harm).rowcount
    new_analyst(cluster, "cy", old)
    cluster.start(HUB)
    assert export(cluster, scan, ben).returncode
    assert cluster.results(scan).read_bytes() == rows
    assert export(cluster, scan, ben).returncode


def test_a_restored_backup_that_lost_an_edition_lets_no_revoked_analyst_read(cluster):
    scan, ben = cluster.finish(*HEIGHT), add_ben(cluster)
    remove_ben_in_the_ledger_only(cluster)
    stop_coordinator(cluster)
    with tables(copy := cluster.backup()) as db:
        db.execute("UPDATE entries SET name = NULL, body = x'' WHERE name LIKE 'charter/2%'")
    shutil.rmtree(cluster.state / "ledger")
    assert "damaged" in cluster.ledger("restore", copy).stderr
    cluster.start(HUB)
    assert export(cluster, scan, ben).returncode
    cluster.results(scan)
    assert export(cluster, scan, ben).returncode


def test_a_revoked_approver_accepts_no_loss_while_only_the_sites_know_the_revocation(cluster):
    scan, ben = cluster.finish(*DISEASE), add_ben(cluster)
    remove_ben_in_the_ledger_only(cluster)
    until(lambda: "lack some" not in cluster.run("doctor", check=False).stdout, "every copy")
    cluster.stop(HUB, *GATEWAYS[1:])
    shutil.rmtree(cluster.state / "ledger")
    amend(cluster.config(HUB), skip_witnesses=["site02", "site03"])
    cluster.start(HUB)
    failure(cofit("ledger", "accept-loss", "--reason", "a fire", "--profile", ben, check=False))
    assert not cluster.value("SELECT count(*) FROM entries WHERE name LIKE 'loss/%'")
    cluster.launch(*GATEWAYS[1:])
    assert "a fire" not in cluster.sidecar(scan)


def test_a_damaged_acceptance_of_a_loss_is_refilled(cluster):
    cluster.lose_every_copy_of_a_scan()
    cluster.launch(HUB, *GATEWAYS)
    cluster.accept_loss()
    rows = cluster.results(scan := cluster.finish_after_loss(*HEIGHT)).read_bytes()
    stop_coordinator(cluster)
    damage(cluster.state / "ledger", "name LIKE 'loss/%'", mask=255)
    cluster.start(HUB)
    assert cluster.results(scan).read_bytes() == rows
    assert "a fire" in cluster.sidecar(scan)
