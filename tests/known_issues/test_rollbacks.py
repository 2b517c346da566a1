"""A ledger that lacks published rows is not served, and a sound one is."""

import shutil
import subprocess
from subprocess import PIPE

from e2e.cluster import until
from e2e.settings import amend, settings_of
from faults.plain_postgres import BINARIES, Server
from faults.test_export_files import mounted
from operating.support import names

from .marker import SHORT_LIMIT_S, inconclusive, known_issue, require
from .study import Study
from .support import (
    COORDINATOR,
    DISEASE,
    HEIGHT,
    amend_charter,
    answers_soon,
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
    soon,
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


@known_issue("a position does not name its consortium", strict=False, limit_s=SHORT_LIMIT_S)
def test_a_position_from_another_consortium_does_not_mark_a_new_ledger(start):
    cluster = start()
    published(cluster, finish(cluster, *HEIGHT))
    gateways, charter = names(cluster, "gateway"), cluster.state / "charter.toml"
    kill(cluster, COORDINATOR, *gateways)
    (cluster.state / "ledger").rename(cluster.state.parent / "trial")
    for name in gateways:
        (disk(cluster, name) / "ledger-position").unlink(missing_ok=True)
        shutil.rmtree(settings_of(cluster.config(name))["history_dir"])
    amend(charter, min_carriers=21)  # This is a new first edition, with the same keys.
    start_nodes(cluster, COORDINATOR, *gateways)
    is_served = answers_soon(cluster, "scan", "list", seconds=20)
    require(is_served, "the new consortium's ledger is not served")


@known_issue("the note of a rollback needs room", strict=False, limit_s=SHORT_LIMIT_S)
def test_a_check_fails_on_a_rolled_back_postgres_whose_disk_is_full(start, undo):
    server = undo.enter_context(Server())
    room = undo.enter_context(mounted(server.folder / "disk", "-t", "tmpfs", "-osize=32m", "tmpfs"))
    shutil.chown(room, server.folder.stat().st_uid)
    server.sql(f"CREATE TABLESPACE small LOCATION '{room}'; CREATE DATABASE old TABLESPACE small")
    cluster, url = start(), server.url("old")
    ledger(cluster, "restore", backup(cluster), at=url, check=True)
    finish(cluster, *HEIGHT)
    cluster.kill(COORDINATOR)
    # An old snapshot, such as a long dump's, keeps PostgreSQL from reusing the room of old rows.
    words = [BINARIES / "psql", "-Atq", url]
    dump = undo.enter_context(subprocess.Popen(words, stdin=PIPE, stdout=PIPE, text=True))
    undo.callback(dump.kill)
    print("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1;", file=dump.stdin, flush=True)
    assert dump.stdout.readline() == "1\n"
    (room / "filler").write_bytes(bytes(shutil.disk_usage(room).free))
    updates = "UPDATE cofit.watermark SET writes = writes + 1;" * 2000
    server.run("psql", "-vON_ERROR_STOP=1", url, input=updates, check=False)
    amend(cluster.config(COORDINATOR), ledger=url)
    cluster.run("local", "start", "--state", cluster.state, COORDINATOR, check=False)
    if not soon(lambda: "No space left" in cluster.log(COORDINATOR)):
        inconclusive("the coordinator has not met the full disk")
    require(soon(lambda: ledger(cluster, "check", at=url).returncode), "the check passes")
