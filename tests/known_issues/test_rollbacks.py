"""A ledger that lacks published rows is not served."""

import shutil

from e2e.cluster import until
from e2e.settings import amend, settings_of
from operating.support import names

from .marker import known_issue, require
from .study import Study
from .support import (
    COORDINATOR,
    DISEASE,
    HEIGHT,
    amend_charter,
    backup,
    disk,
    estimates,
    finish,
    kill,
    ledger,
    new_key,
    public_key,
    published,
    roll_back,
    start_nodes,
)


@known_issue("nobody who is connected remembers the lost entries, and no fix is known")
def test_a_rollback_of_the_ledger_and_all_its_witnesses_is_noticed_without_an_analyst(start):
    cluster = start()
    old, lost, gateways = backup(cluster), finish(cluster, *DISEASE), names(cluster, "gateway")
    kill(cluster, COORDINATOR, *gateways)
    roll_back(cluster, old)
    for name in gateways:
        (disk(cluster, name) / "ledger-position").unlink(missing_ok=True)
    start_nodes(cluster, COORDINATOR, *gateways)
    done = cluster.run("scan", "list", check=False)
    require(done.returncode or lost in done.stdout, "a ledger without a complete scan is served")


@known_issue("only the sites of the present charter are asked for their positions")
def test_removing_all_the_witnesses_of_a_row_does_not_hide_its_loss(start):
    cluster = start(sites=6)
    finish(cluster, *HEIGHT)
    gateways = sorted(names(cluster, "gateway"))[:3]
    positions = [disk(cluster, name) / "ledger-position" for name in gateways]
    until(lambda: all(path.exists() for path in positions), "the positions")
    earlier = {path: path.read_bytes() for path in positions}
    old, lost = backup(cluster), finish(cluster, *DISEASE)
    kill(cluster, COORDINATOR, *gateways)
    roll_back(cluster, old)
    for path, position in earlier.items():  # As if these sites had been away during that scan.
        path.write_bytes(position)
    amend_charter(cluster, "remove", "--site", "site04,site05,site06")
    start_nodes(cluster, COORDINATOR, *gateways)
    done = cluster.run("scan", "list", check=False)
    require(done.returncode or lost in done.stdout, "a ledger without a complete scan is served")


def forget_a_scan(cluster, *words):
    """Runs and exports a scan, stops every node that knows of it, and puts them all back."""
    old, gateways = backup(cluster), names(cluster, "gateway")
    published(cluster, finish(cluster, *words))
    kill(cluster, COORDINATOR, *gateways)
    roll_back(cluster, old)
    for name in gateways:
        (disk(cluster, name) / "ledger-position").unlink(missing_ok=True)
    return gateways


@known_issue("whoever had the revoked key could have signed the position, and no fix is known")
def test_an_analyst_reveals_a_rollback_after_the_coordinators_key_is_revoked(start, tmp_path):
    cluster = start()
    gateways = forget_a_scan(cluster, *DISEASE)
    stolen, new = public_key(cluster.config(COORDINATOR)), new_key(tmp_path / "new.key")
    amend_charter(cluster, "rotate", f"--coordinator={COORDINATOR},{new}")
    amend_charter(cluster, "revoke", stolen)
    amend(cluster.config(COORDINATOR), key=tmp_path / "new.key")
    start_nodes(cluster, COORDINATOR, *gateways)
    require(cluster.run("scan", "list", check=False).returncode, "the old ledger is served")


@known_issue("a coordinator cannot know that its copy is a former one, and no fix is known")
def test_emptied_sites_do_not_witness_a_former_copy_of_the_ledger(start):
    cluster = start(coordinators=2)
    gateways = names(cluster, "gateway")
    kill(cluster, COORDINATOR, "coordinator-2")
    ledger(cluster, "restore", backup(cluster), at=cluster.state / "moved", check=True)
    amend(cluster.config(COORDINATOR), ledger=cluster.state / "moved")
    cluster.start(COORDINATOR)
    lost = finish(cluster, *DISEASE)
    kill(cluster, COORDINATOR, *gateways)
    for name in gateways:
        (disk(cluster, name) / "ledger-position").unlink(missing_ok=True)
    start_nodes(cluster, "coordinator-2", *gateways)
    done = cluster.run("scan", "list", check=False)
    require(done.returncode or lost in done.stdout, "the former copy is served")


@known_issue("no copy of the history is left, and no fix is known")
def test_the_history_outlives_every_sites_disk_and_a_rollback(start, tmp_path):
    study = Study(tmp_path)
    study.table["nearly"] = study.table.y + (study.table.index == 17)
    cluster = start(study.write(), {})
    gateways = forget_a_scan(cluster, "--pheno", "y")
    for name in gateways:
        shutil.rmtree(settings_of(cluster.config(name))["history_dir"])
    start_nodes(cluster, COORDINATOR, *gateways)
    assert "rolled back" in cluster.run("scan", "list", check=False).stderr
    cluster.as_approver("ledger", "accept-loss", "--reason", "a fire")
    require(not estimates(cluster, "--pheno", "nearly"), "the two scans differ by one person")
