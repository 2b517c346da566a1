"""A node that restarts during a rotation goes on with its old key, for as long as that is good."""

import re
import shutil
import time
from pathlib import Path

import pytest
from e2e.cluster import COFIT, cofit, until
from e2e.settings import amend, settings_of
from known_issues.support import (
    HEIGHT,
    backup,
    finish,
    kill,
    new_key,
    public_key,
    roll_back,
    start_nodes,
)

from .support import names, restart
from .test_charter import charter, rotate
from .test_charter_history import (
    COORDINATOR,
    accept,
    consortium,
    file_of,
    install_key,
    next_key,
    replace,
    separate_charters,
)

GATEWAY, WORKER, LATE = "site01-gateway", "site01-worker-1", "site03"
SWITCH = "switched to the new key"


@pytest.fixture
def cluster(tmp_path):
    with consortium(tmp_path) as cluster:
        amend(cluster.config(f"{LATE}-gateway"), accept_approved_amendments=False)
        cluster.hub = separate_charters(cluster)
        yield cluster


def copies(cluster, node):
    folder = settings_of(cluster.config(node)).get("history_dir", cluster.hub.parent)
    return [path for path in Path(folder).glob("key-before-*") if not path.suffix]


def install_next_key(cluster, node):
    if node == COORDINATOR:
        rotate(cluster, COORDINATOR, "coordinator", COORDINATOR, cluster.hub)
    else:
        new = next_key(cluster, "site01")
        charter("rotate", cluster.hub, "--site", f"site01,{new}")
        install_key(cluster, "site01", new)
    for site in ("site01", "site02"):
        accept(cluster, site, cluster.hub)


def begin_rotation(cluster, node):
    """Installs a new key that all sites but one accept, and waits until the node has seen it."""
    earlier = copies(cluster, node)
    install_next_key(cluster, node)
    until(lambda: len(now := copies(cluster, node)) == 1 and now != earlier, "the old key's copy")


@pytest.mark.parametrize("node, rotations", [(GATEWAY, 1), (GATEWAY, 2), (COORDINATOR, 1)])
def test_a_node_may_restart_before_every_site_has_accepted_its_new_key(cluster, node, rotations):
    for _ in range(rotations):
        begin_rotation(cluster, node)
    restart(cluster, node, WORKER)
    finish(cluster, *HEIGHT)
    assert SWITCH not in cluster.log(node)

    accept(cluster, LATE, cluster.hub)
    replace(Path(settings_of(cluster.profile)["charter"]), cluster.hub)
    until(lambda: SWITCH in cluster.log(node), "the new key")
    assert not copies(cluster, node)
    finish(cluster, *HEIGHT)


@pytest.mark.parametrize("node, rotations", [(GATEWAY, 1), (GATEWAY, 2), (COORDINATOR, 1)])
def test_a_stopped_node_may_get_a_key_that_a_site_has_yet_to_accept(cluster, node, rotations):
    cluster.kill(node)
    for _ in range(rotations):
        install_next_key(cluster, node)
    cluster.start(node)
    until(lambda: "the old key stays in use" in cluster.log(node), "the old key", timeout=60)
    finish(cluster, *HEIGHT)

    accept(cluster, LATE, cluster.hub)
    until(lambda: SWITCH in cluster.log(node), "the new key")
    assert not list(cluster.state.rglob("key-before-*"))
    finish(cluster, *HEIGHT)


def test_a_gateway_on_a_disk_from_the_middle_of_a_finished_rotation_takes_its_new_key(
    cluster, tmp_path
):
    begin_rotation(cluster, GATEWAY)
    (copy,) = copies(cluster, GATEWAY)
    proposal = Path(settings_of(cluster.config(GATEWAY))["state_dir"], "proposed-charter.toml")
    saved = {it: shutil.copy(it, tmp_path) for it in (copy, file_of(cluster, GATEWAY))}
    accept(cluster, LATE, cluster.hub)
    until(lambda: SWITCH in cluster.log(GATEWAY), "the new key")
    finish(cluster, *HEIGHT)

    cluster.kill(GATEWAY)
    for path in (proposal, copy.with_name("endorsed-charter.toml")):
        path.unlink(missing_ok=True)
    for path, source in saved.items():
        shutil.copy(source, path)
    cluster.start(GATEWAY)
    finish(cluster, *HEIGHT)
    assert cluster.log(GATEWAY).count(SWITCH) == 2 and not copies(cluster, GATEWAY)


def test_a_coordinator_that_goes_back_to_the_middle_of_a_rotation_takes_its_new_key(cluster):
    begin_rotation(cluster, COORDINATOR)
    old_ledger, unaware = (
        backup(cluster),
        Path(shutil.copy(cluster.profile, cluster.state / "b.toml")),
    )
    amend(unaware, charter=shutil.copy(cluster.hub, cluster.state / "unaware.toml"))
    saved = {path: path.read_bytes() for path in (*copies(cluster, COORDINATOR), cluster.hub)}
    accept(cluster, LATE, cluster.hub)
    replace(Path(settings_of(cluster.profile)["charter"]), cluster.hub)
    until(lambda: SWITCH in cluster.log(COORDINATOR), "the new key")
    finish(cluster, *HEIGHT)

    cluster.kill(COORDINATOR)
    roll_back(cluster, old_ledger)
    Path(f"{cluster.hub}.latest").unlink(missing_ok=True)
    for path, contents in saved.items():
        path.write_bytes(contents)
    cluster.start(COORDINATOR)

    def is_refilled():
        # An analyst who still trusts the old key keeps connecting meanwhile.
        cofit("doctor", unaware, check=False)
        return "refilled the ledger" in cluster.log(COORDINATOR)

    until(is_refilled, "the sites to connect", timeout=60, interval_s=0.5)


def test_a_strangers_refusals_do_not_make_a_coordinator_switch(cluster, tmp_path):
    begin_rotation(cluster, COORDINATOR)
    restart(cluster, COORDINATOR)
    finish(cluster, *HEIGHT)
    stranger, other = Path(shutil.copy(cluster.profile, tmp_path)), tmp_path / "other.toml"
    key = new_key(tmp_path / "other.key")
    first = (cluster.state / "charter.toml").read_text()
    other.write_text(re.sub(r"(?s)(\[\[coordinators\]\].*?)ed25519:\w+", rf"\1{key}", first, 1))
    amend(stranger, charter=other, key=settings_of(cluster.profile)["key"])
    for _ in range(2):
        assert "wrong key" in cofit("doctor", stranger, check=False).stdout
        time.sleep(5.5)
    assert SWITCH not in cluster.log(COORDINATOR)


def test_a_coordinator_without_sites_does_not_refuse_its_own_old_key(cluster):
    begin_rotation(cluster, COORDINATOR)
    kill(cluster, COORDINATOR, *(gateways := names(cluster, "gateway")))
    cluster.start(COORDINATOR)
    # In this time it dials its own address twice.
    time.sleep(25)
    assert SWITCH not in cluster.log(COORDINATOR) and copies(cluster, COORDINATOR)
    start_nodes(cluster, *gateways)
    finish(cluster, *HEIGHT)


def test_a_gateway_whose_old_key_is_revoked_while_it_is_stopped_takes_its_new_key(cluster):
    old = public_key(cluster.config(GATEWAY))
    begin_rotation(cluster, GATEWAY)
    cluster.kill(GATEWAY)
    charter("revoke", cluster.hub, old)
    cluster.start(GATEWAY)
    until(lambda: SWITCH in cluster.log(GATEWAY), "the new key")
    assert not copies(cluster, GATEWAY)


def rename(cluster, old, new):
    edited = cluster.state.parent / "edited.toml"
    edited.write_text(cluster.hub.read_text().replace(f'"{old}"', f'"{new}"'))
    charter("amend", cluster.hub, "--from", edited)


def test_a_renamed_site_needs_no_restart_and_can_rotate_its_key(cluster):
    def accept_everywhere():
        for site in ("site01", "site02", LATE):
            accept(cluster, site, cluster.hub)

    pid = cluster.node(name=GATEWAY)["pid"]
    rename(cluster, "site01", "north")
    accept_everywhere()
    replace(Path(settings_of(cluster.profile)["charter"]), cluster.hub)
    until(lambda: "starts again" in cluster.log(GATEWAY), "the gateway to notice its name")
    cluster.run("freeze", "--variants", cluster.state / "variants.tsv")
    finish(cluster, *HEIGHT)
    assert cluster.node(name=GATEWAY)["pid"] == pid

    new = next_key(cluster, "site01")
    charter("rotate", cluster.hub, "--site", f"north,{new}")
    install_key(cluster, "site01", new)
    accept_everywhere()
    until(lambda: SWITCH in cluster.log(GATEWAY), "the new key", timeout=60)
    finish(cluster, *HEIGHT)


@pytest.mark.parametrize("is_renamed_first", [True, False])
def test_a_renamed_coordinator_finishes_a_rotation(cluster, is_renamed_first):
    if is_renamed_first:
        rename(cluster, COORDINATOR, "hub")
    rotate(
        cluster, COORDINATOR, "coordinator", "hub" if is_renamed_first else COORDINATOR, cluster.hub
    )
    if not is_renamed_first:
        rename(cluster, COORDINATOR, "hub")
    for site in ("site01", "site02", LATE):
        accept(cluster, site, cluster.hub)
    until(lambda: SWITCH in cluster.log(COORDINATOR), "the new key", timeout=60)


def test_a_site_may_accept_its_new_name_before_the_coordinator_has_it(cluster, tmp_path):
    draft, edited = shutil.copy(cluster.hub, tmp_path / "draft.toml"), tmp_path / "edited.toml"
    edited.write_text(cluster.hub.read_text().replace('"site01"', '"north"'))
    charter("amend", draft, "--from", edited)
    cluster.kill(GATEWAY)
    accept(cluster, "site01", draft)
    known = len(cluster.log(GATEWAY))
    cluster.start(GATEWAY)
    until(lambda: "connected coordinator" in cluster.log(GATEWAY)[known:], "the link")
    for path in (cluster.hub, Path(settings_of(cluster.profile)["charter"])):
        replace(path, draft)
    for site in ("site02", LATE):
        accept(cluster, site, draft)
    cluster.run("freeze", "--variants", cluster.state / "variants.tsv")


def test_a_renamed_gateway_starts_again_although_its_program_was_replaced(cluster, tmp_path):
    program = Path(shutil.copy(COFIT, tmp_path))
    cluster.kill(GATEWAY)
    cofit("local", "start", "--state", cluster.state, GATEWAY, program=program)
    program.unlink()
    starts = cluster.log(GATEWAY).count("starting version")
    rename(cluster, "site01", "north")
    accept(cluster, "site01", cluster.hub)
    until(lambda: cluster.log(GATEWAY).count("starting version") > starts, "a start", timeout=60)
