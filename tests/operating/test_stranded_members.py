"""Members whose charters differ find each other again, or are told what keeps them apart."""

import shutil
from pathlib import Path

import pytest
from e2e.cluster import NO_ADMISSION, Cluster, audit_files, cofit, until
from e2e.ports import free_port
from e2e.settings import amend, settings_of
from e2e.test_array_sites import synth_arrays
from known_issues.support import (
    HEIGHT,
    backup,
    disk,
    finish,
    kill,
    new_key,
    published,
    roll_back,
    start_nodes,
)

from .support import doctor, restart
from .test_charter import charter, is_accepted, new_analyst, rotate
from .test_charter_history import (
    COORDINATOR,
    accept,
    connects,
    consortium,
    copy_of_gateway,
    file_of,
    install_key,
    key_of,
    next_key,
    replace,
    separate_charters,
    wait_for_switch,
)

SITES, GATEWAY = ("site01", "site02", "site03"), "site01-gateway"
LEAVING = ("site04", "site05", "site06", "site07")


def findings(config):
    return "\n".join(doctor(config).values())


def move(cluster, hub, old, new):
    """Has all sites accept another address of the coordinator."""
    (edited := hub.with_name("edited.toml")).write_text(hub.read_text().replace(old, new, 1))
    assert charter("amend", hub, "--from", edited)["has_only_new_addresses"]
    for site in SITES:
        accept(cluster, site, hub)
    newest, latest = charter("check", hub)["edition"] - 1, Path(f"{hub}.latest")
    signatures = lambda: latest.exists() and latest.read_text().count(f"edition = {newest}")
    until(lambda: signatures() == 4, "every endorsement to reach the coordinator", timeout=60)


def replace_lost_key(cluster, site, file):
    new = new_key(key_of(cluster, site).with_suffix(".next"))
    charter("rotate", file, f"--site={site},{new}")
    install_key(cluster, site, new)


def forget_editions(cluster, old):
    """Leaves a stopped gateway nothing of the charter but its `old` file."""
    replace(file_of(cluster, GATEWAY), old)
    (disk(cluster, GATEWAY) / "proposed-charter.toml").unlink(missing_ok=True)
    shutil.rmtree(settings_of(cluster.config(GATEWAY))["history_dir"])


def test_an_analyst_follows_the_only_coordinator_to_a_new_address(tmp_path):
    with consortium(tmp_path) as cluster:
        hub, scan = separate_charters(cluster), finish(cluster, *HEIGHT)
        old, new = settings_of(cluster.config(COORDINATOR))["listen"], f"127.0.0.1:{free_port()}"
        move(cluster, hub, old, new)
        rows = published(cluster, scan)
        amend(cluster.config(COORDINATOR), listen=new)
        restart(cluster, COORDINATOR)
        assert published(cluster, scan) == rows
        assert old not in findings(cluster.profile)


def test_sites_that_accept_a_move_before_the_coordinator_still_leave_their_endorsements(tmp_path):
    with consortium(tmp_path) as cluster:
        hub, edited = separate_charters(cluster), tmp_path / "edited.toml"
        old, new = settings_of(cluster.config(COORDINATOR))["listen"], f"127.0.0.1:{free_port()}"
        edited.write_text(hub.read_text().replace(old, new, 1))
        charter("amend", master := shutil.copy(hub, tmp_path / "master.toml"), "--from", edited)
        for site in SITES:
            accept(cluster, site, master)

        def has_shown(site):
            logs = audit_files(disk(cluster, f"{site}-gateway"))
            return sum(it.read_bytes().count(b"showed charter") for it in logs if it.is_file()) > 1

        until(lambda: all(map(has_shown, SITES)), "the sites to show it again", timeout=60)
        replace(hub, master)
        latest = Path(f"{hub}.latest")
        signatures = lambda: latest.exists() and latest.read_text().count("edition = 1")
        until(lambda: signatures() >= 3, "most sites' endorsements to arrive", timeout=60)


def test_an_analyst_comes_back_from_a_move_that_was_called_off(tmp_path):
    with consortium(tmp_path) as cluster:
        hub, scan = separate_charters(cluster), finish(cluster, *HEIGHT)
        old, new = settings_of(cluster.config(COORDINATOR))["listen"], f"127.0.0.1:{free_port()}"
        move(cluster, hub, old, new)
        rows = published(cluster, scan)
        assert new in findings(cluster.profile)
        move(cluster, hub, new, old)
        assert published(cluster, scan) == rows


def test_a_restored_coordinator_learns_the_keys_that_the_sites_have_rotated(tmp_path):
    with consortium(tmp_path) as cluster:
        hub, scan = separate_charters(cluster), finish(cluster, *HEIGHT)
        old_charter, old_ledger = shutil.copy(hub, tmp_path / "old.toml"), backup(cluster)
        retired = copy_of_gateway(cluster, "site01")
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
        published(cluster, scan)
        finish(cluster, "--pheno", "disease")
        assert "has replaced or removed your key" in doctor(retired)["coordinator"]


def test_a_coordinator_names_the_sites_whose_new_keys_too_few_have_signed(tmp_path):
    with consortium(tmp_path) as cluster:
        hub = separate_charters(cluster)
        draft = shutil.copy(hub, tmp_path / "draft.toml")
        cluster.kill(GATEWAY)
        replace_lost_key(cluster, "site01", draft)
        accept(cluster, "site01", draft)
        cluster.start(GATEWAY)
        is_named = lambda: "claim to be site01" in findings(cluster.config(COORDINATOR))
        until(is_named, "the doctor to name the site", timeout=60)
        assert charter("check", hub)["edition"] == 1
        assert not connects(cluster.config(GATEWAY), "coordinator")
        replace(hub, draft)
        until(lambda: not is_named() and connects(cluster.config(GATEWAY), "coordinator"), "a link")


def test_a_site_on_an_old_disk_follows_the_coordinators_new_key(tmp_path):
    with consortium(tmp_path) as cluster:
        hub = separate_charters(cluster)
        old = shutil.copy(hub, tmp_path / "old.toml")
        rotate(cluster, COORDINATOR, "coordinator", COORDINATOR, hub)
        for site in SITES:
            accept(cluster, site, hub)
        until(lambda: "switched to the new key" in cluster.log(COORDINATOR), "the new key")
        finish(cluster, *HEIGHT)
        cluster.kill(GATEWAY)
        forget_editions(cluster, old)
        cluster.start(GATEWAY)
        edition = lambda: charter("check", file_of(cluster, GATEWAY))["edition"]
        until(lambda: edition() == 2, "the site to recover the edition", timeout=60)
        finish(cluster, "--pheno", "disease")


def test_the_key_of_a_corrected_rotation_opens_no_connection(tmp_path):
    with consortium(tmp_path) as cluster:
        hub, holder = separate_charters(cluster), copy_of_gateway(cluster, "site03")
        charter("rotate", hub, f"--site=site03,{new_key(tmp_path / 'mistaken.key')}")
        amend(holder, key=tmp_path / "mistaken.key", charter=shutil.copy(hub, tmp_path))
        until(lambda: connects(holder, "coordinator"), "the mistaken key to be listed")
        charter("rotate", hub, f"--site=site03,{next_key(cluster, 'site03')}")
        assert is_accepted(new_analyst(cluster, "ben", hub))
        assert "does not accept our key" in doctor(holder)["coordinator"]
        assert connects(cluster.config("site03-gateway"), "coordinator")


def test_a_custodian_with_no_route_to_a_coordinator_refuses_a_retired_key(tmp_path):
    data = synth_arrays(tmp_path / "data", sites=3, people=900, variants=1500)
    with Cluster(data, tmp_path / "state", NO_ADMISSION, workers=1) as cluster:
        hub, retired = separate_charters(cluster), copy_of_gateway(cluster, "site01")
        until(lambda: connects(retired, "custodian"), "the custodian to start")
        cluster.kill("custodian")
        new = next_key(cluster, "site01")
        charter("rotate", hub, "--site", f"site01,{new}")
        for site in SITES:
            accept(cluster, site, hub)
        install_key(cluster, "site01", new)
        wait_for_switch(cluster, "site01")
        cluster.kill(COORDINATOR)
        cluster.start("custodian")
        is_refused = lambda: "does not accept our key" in doctor(retired)["custodian"]
        until(is_refused, "the custodian to refuse the old key", timeout=90)
        assert connects(cluster.config(GATEWAY), "custodian")


def test_a_reader_is_told_of_sites_that_replace_lost_keys_together(tmp_path):
    with consortium(tmp_path) as cluster:
        file = cluster.state / "charter.toml"
        first, reader = shutil.copy(file, tmp_path), Path(shutil.copy(cluster.profile, tmp_path))
        amend(reader, charter=first)
        cluster.down()
        for site in SITES[:2]:
            replace_lost_key(cluster, site, file)
        cluster.up()
        cluster.rebuild()
        cluster.run("freeze", "--variants", cluster.state / "variants.tsv")
        export = cluster.results(scan := finish(cluster, *HEIGHT))
        commands = [("verify", export), ("scan", "results", scan, "--out", tmp_path / "rows.tsv")]
        for words in commands:
            done = cofit(*words, "--profile", reader, check=False)
            assert done.returncode and "get the newest from the organiser" in done.stderr
        assert "the keys that site01, site02 now use" in doctor(reader)["charter"]
        replace(first, file)
        for words in commands:
            cofit(*words, "--profile", reader)


@pytest.mark.parametrize("stopped", [[COORDINATOR], [f"{site}-gateway" for site in LEAVING]])
def test_leaving_sites_that_lack_the_coordinators_new_key_are_named(tmp_path, stopped):
    with consortium(tmp_path, sites=7) as cluster:
        hub = separate_charters(cluster)
        finish(cluster, *HEIGHT)
        kill(cluster, *stopped)
        stolen = settings_of(hub)["coordinators"][0]["key"]
        charter("remove", hub, "--site", ",".join(LEAVING))
        charter("rotate", hub, f"--coordinator={COORDINATOR},{new_key(tmp_path / 'new.key')}")
        charter("revoke", hub, stolen)
        (tmp_path / "new.key").replace(settings_of(cluster.config(COORDINATOR))["key"])
        replace(cluster.state / "charter.toml", hub)
        for site in SITES:
            accept(cluster, site, hub)
        if COORDINATOR not in stopped:
            until(lambda: "switched to the new key" in cluster.log(COORDINATOR), "the new key")
        start_nodes(cluster, *stopped)
        advice = "know only the coordinator's former key"
        until(lambda: advice in findings(cluster.profile), "the cause", timeout=60)
        assert "even if it is leaving" in findings(cluster.config("site04-gateway"))
        # An unknown key has led no site to an edition that too few have signed.
        assert not (disk(cluster, "site04-gateway") / "proposed-charter.toml").exists()

        for site in LEAVING:
            accept(cluster, site, hub)
        cluster.run("freeze", "--variants", cluster.state / "variants.tsv")


def test_sites_that_have_accepted_their_removal_follow_the_coordinators_new_key(tmp_path):
    with consortium(tmp_path, sites=7) as cluster:
        hub = separate_charters(cluster)
        finish(cluster, *HEIGHT)
        kill(cluster, COORDINATOR)
        lost = settings_of(hub)["coordinators"][0]["key"]
        removal = charter("remove", hub, "--site", ",".join(LEAVING))["fingerprint"]
        for site in LEAVING:
            accept(cluster, site, hub)
        charter("rotate", hub, f"--coordinator={COORDINATOR},{new_key(tmp_path / 'new.key')}")
        charter("revoke", hub, lost)
        (tmp_path / "new.key").replace(settings_of(cluster.config(COORDINATOR))["key"])
        replace(cluster.state / "charter.toml", hub)
        for site in SITES:
            accept(cluster, site, hub)
        start_nodes(cluster, COORDINATOR)
        freeze = ("freeze", "--variants", cluster.state / "variants.tsv")
        until(lambda: cluster.run(*freeze, check=False).returncode == 0, "a freeze", timeout=120)
        finish(cluster, "--pheno", "disease")
        assert charter("check", file_of(cluster, "site04-gateway"))["fingerprint"] == removal
