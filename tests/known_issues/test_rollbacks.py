"""A ledger that lacks published rows is not served."""

import subprocess
from concurrent.futures import ThreadPoolExecutor

from e2e.cluster import COFIT, until
from e2e.settings import amend
from operating.support import names

from .marker import known_issue, require
from .support import (
    COORDINATOR,
    DISEASE,
    HEIGHT,
    amend_charter,
    backup,
    disk,
    finish,
    kill,
    ledger,
    published,
    roll_back,
    soon,
    start_nodes,
)


def position(cluster, gateway):
    return disk(cluster, gateway) / "ledger-position"


def present_position(cluster, gateway):
    until(position(cluster, gateway).exists, f"{gateway} to witness the ledger")
    return position(cluster, gateway).read_bytes()


def lose_a_scan(cluster, *words):
    """Exports a scan, kills the coordinator, and restores a backup from before the scan."""
    old = backup(cluster)
    published(cluster, lost := finish(cluster, *DISEASE, *words))
    cluster.kill(COORDINATOR)
    roll_back(cluster, old)
    return lost


def notice_a_rollback(cluster):
    lost = lose_a_scan(cluster)
    cluster.start(COORDINATOR)
    until(lambda: ledger(cluster, "check").returncode, "the rollback to be noticed")
    return lost


def require_not_served(cluster, lost):
    done = cluster.run("scan", "list", check=False)
    require(done.returncode or lost in done.stdout, "a ledger without an exported scan is served")


@known_issue("a starting coordinator does not read the ledger's note of a rollback")
def test_a_noted_rollback_outlasts_the_sites_positions(start):
    cluster = start()
    lost, nodes = notice_a_rollback(cluster), names(cluster, "coordinator", "gateway")
    kill(cluster, *nodes)
    for gateway in names(cluster, "gateway"):
        position(cluster, gateway).unlink(missing_ok=True)
    start_nodes(cluster, *nodes)
    require_not_served(cluster, lost)


@known_issue("only the coordinator that wrote the note of a rollback removes it", strict=False)
def test_the_note_of_a_rollback_goes_although_the_coordinator_dies_on_accepting(start, undo):
    cluster = start()
    notice_a_rollback(cluster)
    before = ledger(cluster, "check").stdout.split()[:1]
    words = ["ledger", "accept-loss", "--reason", "a test", "--profile"]
    accepting = undo.enter_context(
        subprocess.Popen([COFIT, *words, cluster.state / "approver.toml"])
    )
    undo.callback(accepting.kill)
    until(lambda: ledger(cluster, "check").stdout.split()[:1] not in (before, []), "the acceptance")
    cluster.kill(COORDINATOR)
    cluster.start(COORDINATOR)
    finish(cluster, *HEIGHT)
    require(soon(lambda: ledger(cluster, "check").returncode == 0), "the check still fails")


@known_issue("backups do not copy the note of a rollback")
def test_the_backup_of_a_rolled_back_ledger_does_not_pass_as_sound(start, tmp_path):
    cluster = start()
    notice_a_rollback(cluster)
    cluster.kill(COORDINATOR)
    ledger(cluster, "backup", tmp_path / "nightly")
    require(ledger(cluster, "check", at=tmp_path / "nightly").returncode, "the check passes")


def skip_the_only_witnesses(cluster):
    """Loses a scan that only site02 and site03 remember, and starts again without them."""
    first, *others = names(cluster, "gateway")
    earlier = present_position(cluster, first)
    lost = lose_a_scan(cluster)
    kill(cluster, first, *others)
    position(cluster, first).write_bytes(earlier)
    amend(cluster.config(COORDINATOR), skip_witnesses=["site02", "site03"])
    start_nodes(cluster, COORDINATOR, first)
    return lost


@known_issue("skip_witnesses gives rows up with no approver and no record")
def test_skipping_witnesses_does_not_serve_an_old_ledger(start):
    cluster = start()
    require_not_served(cluster, skip_the_only_witnesses(cluster))


@known_issue("a returning site's position is replaced before it is checked", strict=False)
def test_a_skipped_witness_that_returns_reveals_the_rollback(start):
    cluster = start()
    skip_the_only_witnesses(cluster)
    with ThreadPoolExecutor(20) as pool:  # The old ledger grows past what the two sites remember.
        list(pool.map(lambda _: cluster.submit(*HEIGHT), range(20)))
    start_nodes(cluster, "site02-gateway", "site03-gateway")
    require(soon(lambda: ledger(cluster, "check").returncode), "the loss is never noticed")


@known_issue("half of the sites suffice as witnesses, and a client remembers no position")
def test_a_rollback_of_the_ledger_and_half_of_the_sites_is_noticed(start):
    cluster = start(sites=6)
    groups = cluster.status()["groups"]
    present, away = ([f"{site}-gateway" for site in group] for group in groups)
    kill(cluster, *away)
    earlier = {name: present_position(cluster, name) for name in present}
    lost = lose_a_scan(cluster, "--sites", ",".join(groups[0]))
    kill(cluster, *present)
    for name in present:
        position(cluster, name).write_bytes(earlier[name])
    start_nodes(cluster, *present, *away, COORDINATOR)
    require_not_served(cluster, lost)


@known_issue("positions that a removed coordinator signed are dropped")
def test_replacing_a_coordinator_does_not_hide_a_rollback(start):
    cluster = start(coordinators=2)
    cluster.kill("coordinator-2")
    lost = lose_a_scan(cluster)
    amend_charter(cluster, "remove", "--coordinator", COORDINATOR)
    cluster.start("coordinator-2")
    require_not_served(cluster, lost)
