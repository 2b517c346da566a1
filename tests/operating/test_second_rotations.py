"""In a node's second rotation, members accept its key in use, and no mistaken one."""

import shutil
from pathlib import Path

import pytest
from e2e.cluster import until
from e2e.settings import amend
from known_issues.support import HEIGHT, finish, kill, new_key, public_key, start_nodes

from .support import restart
from .test_charter import charter, is_accepted, new_analyst, rotate
from .test_charter_history import (
    COORDINATOR,
    accept,
    connects,
    consortium,
    copy_of_gateway,
    install_key,
    key_of,
    next_key,
    replace,
    separate_charters,
    wait_for_switch,
)

SITES = ("site01", "site02", "site03")


def send_out(cluster, master, hub):
    replace(hub, master)
    for site in SITES:
        accept(cluster, site, master)


def test_a_coordinator_without_endorsements_accepts_the_keys_in_use(tmp_path):
    with consortium(tmp_path) as cluster:
        hub = separate_charters(cluster)
        master = shutil.copy(hub, tmp_path / "master.toml")

        def list_next_keys():
            keys = {site: next_key(cluster, site) for site in SITES}
            charter("rotate", master, *(f"--site={site},{key}" for site, key in keys.items()))
            send_out(cluster, master, hub)
            return keys

        for site, key in list_next_keys().items():
            install_key(cluster, site, key)
            wait_for_switch(cluster, site)
        finish(cluster, *HEIGHT)
        list_next_keys()
        cluster.kill(COORDINATOR)
        replace(hub, master)
        Path(f"{hub}.latest").unlink()
        cluster.start(COORDINATOR)
        restart(cluster, "site01-gateway")
        until(lambda: connects(cluster.config("site01-gateway"), "coordinator"), "a link")
        finish(cluster, "--pheno", "disease")


def test_an_analyst_without_endorsements_accepts_the_coordinators_key_in_use(tmp_path):
    with consortium(tmp_path) as cluster:
        hub = separate_charters(cluster)
        master = shutil.copy(hub, tmp_path / "master.toml")
        rotate(cluster, COORDINATOR, "coordinator", COORDINATOR, master)
        send_out(cluster, master, hub)
        until(lambda: "switched to the new key" in cluster.log(COORDINATOR), "the new key")
        finish(cluster, *HEIGHT)
        rotate(cluster, COORDINATOR, "coordinator", COORDINATOR, master)
        ben = new_analyst(cluster, "ben", master)
        replace(hub, master)
        until(lambda: is_accepted(ben), "the new analyst to be served", timeout=60)


def test_a_correction_ends_the_mistaken_replacement_of_a_revoked_key(tmp_path):
    with consortium(tmp_path) as cluster:
        hub, holder = separate_charters(cluster), copy_of_gateway(cluster, "site03")
        charter("rotate", hub, f"--site=site03,{new_key(tmp_path / 'mistaken.key')}")
        amend(holder, key=tmp_path / "mistaken.key", charter=shutil.copy(hub, tmp_path))
        charter("revoke", hub, public_key(cluster.config("site03-gateway")))
        charter("rotate", hub, f"--site=site03,{new_key(tmp_path / 'right.key')}")
        assert is_accepted(new_analyst(cluster, "ben", hub))
        assert not connects(holder, "coordinator")


@pytest.mark.parametrize("is_restored", [False, True])
def test_a_revoked_keys_replacement_that_is_in_use_outlasts_the_next_rotation(
    tmp_path, is_restored
):
    with consortium(tmp_path) as cluster:
        hub, gateway = separate_charters(cluster), cluster.config("site03-gateway")
        master = shutil.copy(hub, tmp_path / "master.toml")
        charter("rotate", master, f"--site=site03,{(sound := new_key(tmp_path / 'sound.key'))}")
        charter("revoke", master, public_key(gateway))
        send_out(cluster, master, hub)
        (tmp_path / "sound.key").replace(key_of(cluster, "site03"))
        restart(cluster, "site03-gateway")
        latest, signed = Path(f"{hub}.latest"), f'key = "{sound}"\nsignature'
        until(lambda: latest.exists() and signed in latest.read_text(), "the endorsement")
        stopped = [f"{site}-gateway" for site in SITES if is_restored]
        if is_restored:
            kill(cluster, COORDINATOR, *stopped)
            shutil.rmtree(cluster.state / "ledger")
            latest.unlink()
            cluster.start(COORDINATOR)
            until(latest.exists, "the coordinator to follow its file")
        later = next_key(cluster, "site03")
        made = [charter("rotate", file, f"--site=site03,{later}") for file in (hub, master)]
        assert made[0]["fingerprint"] == made[1]["fingerprint"] and not made[0]["needs_freeze"]
        start_nodes(cluster, *stopped)
        until(lambda: cluster.run("scan", "list", check=False).returncode == 0, "the ledger")
        assert connects(gateway, "coordinator")
