"""Members find each other again after a coordinator has moved, or was restored."""

import shutil
from pathlib import Path

from e2e.cluster import until
from e2e.ports import free_port
from e2e.settings import amend, settings_of
from operating.support import doctor, names
from operating.test_charter import charter
from operating.test_charter_history import (
    accept,
    install_key,
    next_key,
    separate_charters,
    wait_for_switch,
)

from .marker import known_issue, require
from .support import COORDINATOR, HEIGHT, answers_soon, backup, finish, published, roll_back

SITES = ("site01", "site02", "site03")


@known_issue("sites endorse a new address only at that address")
def test_an_analyst_follows_the_only_coordinator_to_a_new_address(start, tmp_path):
    cluster = start()
    hub = separate_charters(cluster)
    scan = finish(cluster, *HEIGHT)
    old, new = settings_of(cluster.config(COORDINATOR))["listen"], f"127.0.0.1:{free_port()}"
    (edited := tmp_path / "edited.toml").write_text(hub.read_text().replace(old, new, 1))
    charter("amend", hub, "--from", edited)
    for site in SITES:
        accept(cluster, site, hub)
    for gateway in names(cluster, "gateway"):
        kept = Path(settings_of(cluster.config(gateway))["history_dir"], "endorsed-charter.toml")
        until(lambda: kept.exists() and new in kept.read_text(), "the site to endorse the edition")
    published(cluster, scan)
    cluster.kill(COORDINATOR)
    amend(cluster.config(COORDINATOR), listen=new)
    cluster.start(COORDINATOR)
    findings = "".join(doctor(cluster.profile).values())
    require(old not in findings, findings)


@known_issue("a coordinator refuses a key that it does not know, so no site can show it a charter")
def test_a_restored_coordinator_learns_the_keys_that_the_sites_have_rotated(start, tmp_path):
    cluster = start()
    hub = separate_charters(cluster)
    finish(cluster, *HEIGHT)
    old_charter, old_ledger = shutil.copy(hub, tmp_path / "old.toml"), backup(cluster)
    keys = {site: next_key(cluster, site) for site in SITES}
    for site, key in keys.items():
        charter("rotate", hub, "--site", f"{site},{key}")
    for site, key in keys.items():
        accept(cluster, site, hub)
        install_key(cluster, site, key)
    for site in SITES:
        wait_for_switch(cluster, site)
    cluster.kill(COORDINATOR)
    roll_back(cluster, old_ledger)
    amend(cluster.config(COORDINATOR), charter=old_charter)
    cluster.start(COORDINATOR)
    while not answers_soon(cluster, "scan", "list", seconds=4):
        finding = doctor(cluster.config("site01-gateway"))["coordinator"]
        require("does not accept our key" not in finding, finding)
