"""In a node's second rotation, members that have missed its endorsements accept its key in use."""

import shutil
from pathlib import Path

from e2e.cluster import until
from known_issues.support import HEIGHT, finish

from .support import restart
from .test_charter import charter, is_accepted, new_analyst, rotate
from .test_charter_history import (
    COORDINATOR,
    accept,
    connects,
    consortium,
    install_key,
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
