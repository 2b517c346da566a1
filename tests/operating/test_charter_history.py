"""Which keys and names count, whatever the order in which members make and accept amendments."""

import shutil
import sqlite3
import subprocess
from contextlib import closing, contextmanager
from pathlib import Path

import pytest
from e2e.cluster import COFIT, NO_ADMISSION, Cluster, cofit, synth, until
from e2e.settings import amend, settings_of

from .support import doctor, names, restart
from .test_charter import charter, is_accepted, new_analyst, profile, rows

COORDINATOR = "coordinator-1"


@contextmanager
def consortium(tmp_path, sites=3, **options):
    data = synth(tmp_path / "data", sites=sites, people=300 * sites, variants=100)
    with Cluster(data, tmp_path / "state", NO_ADMISSION, workers=1, **options) as cluster:
        yield cluster


def file_of(cluster, node):
    return Path(settings_of(cluster.config(node))["charter"])


def replace(path, source):
    Path(shutil.copy(source, f"{path}.next")).replace(path)


def separate_charters(cluster):
    """Gives each node a charter file of its own, and returns the coordinator's."""
    nodes = names(cluster, "gateway", "coordinator", "custodian")
    for node in nodes:
        copy = shutil.copy(cluster.state / "charter.toml", cluster.state / f"{node}-charter.toml")
        amend(cluster.config(node), charter=copy)
    restart(cluster, *nodes)
    # Until then, a test that locks one site out would meet the known issue of a restart without it.
    until(lambda: cluster.run("scan", "list", check=False).returncode == 0, "the sites to count")
    return file_of(cluster, COORDINATOR)


def accept(cluster, site, source, *words):
    fingerprint = charter("check", source)["fingerprint"]
    gateway = ("--gateway", cluster.config(f"{site}-gateway"))
    cofit("charter", "accept", *gateway, "--from", source, "--fingerprint", fingerprint, *words)


def key_of(cluster, site):
    return Path(settings_of(cluster.config(f"{site}-gateway"))["key"])


def next_key(cluster, site):
    key = key_of(cluster, site)
    return cofit("key", "rotate", key, key.with_suffix(".next")).stdout.strip()


def install_key(cluster, site, public):
    amend(cluster.config(f"{site}-worker-1"), gateway_key=public)
    key_of(cluster, site).with_suffix(".next").replace(key_of(cluster, site))


def wait_for_switch(cluster, site):
    until(lambda: "switched to the new key" in cluster.log(f"{site}-gateway"), "the new key")


def copy_of_gateway(cluster, site):
    """Returns settings with the site's present key and charter, as an old backup has them."""
    folder, config = cluster.state / "backup", cluster.config(f"{site}-gateway")
    folder.mkdir()
    key, file = key_of(cluster, site), file_of(cluster, f"{site}-gateway")
    copy = Path(shutil.copy(config, folder))
    amend(copy, key=shutil.copy(key, folder), charter=shutil.copy(file, folder))
    return copy


def connects(config, peer):
    return doctor(config)[peer].startswith("ok")


def test_results_outlive_a_new_name_for_a_site(tmp_path):
    with consortium(tmp_path) as cluster:
        scan_id = cluster.submit("--pheno", "height")
        cluster.wait(scan_id)
        before, file = cluster.results(scan_id, tmp_path / "1.tsv"), cluster.state / "charter.toml"
        edited = tmp_path / "edited.toml"
        edited.write_text(file.read_text().replace('"site03"', '"site03-hospital"'))
        charter("amend", file, "--from", edited)
        cluster.run("verify", before)
        assert rows(cluster.results(scan_id)) == rows(before)


def test_readers_follow_keys_that_were_rotated_while_the_sites_were_stopped(tmp_path):
    with consortium(tmp_path) as cluster:
        cluster.down()
        file = cluster.state / "charter.toml"
        first = shutil.copy(file, tmp_path / "first.toml")
        for site in ("site01", "site02"):
            new = next_key(cluster, site)
            charter("rotate", file, "--site", f"{site},{new}")
            install_key(cluster, site, new)
        # Without these copies, the old keys can sign no edition.
        for copy in list(cluster.state.rglob("key-before-*")):
            copy.unlink()
        cluster.up()
        cofit("verify", cluster.scan("--pheno", "height"), "--charter", first)


def test_a_revocation_does_not_revive_a_retired_key(tmp_path):
    with consortium(tmp_path) as cluster:
        file, backup = cluster.state / "charter.toml", copy_of_gateway(cluster, "site03")
        assert connects(backup, "coordinator")
        second = next_key(cluster, "site03")
        charter("rotate", file, "--site", f"site03,{second}")
        install_key(cluster, "site03", second)
        until(lambda: not connects(backup, "coordinator"), "the first key to retire")
        charter("rotate", file, "--site", f"site03,{next_key(cluster, 'site03')}")
        charter("revoke", file, second)
        ben = new_analyst(cluster, "ben", file)
        cluster.kill("site03-gateway")
        until(lambda: is_accepted(ben), "the coordinator to have the revocation")
        assert not connects(backup, "coordinator")


def test_a_revocation_on_an_old_copy_of_the_charter_takes_effect(tmp_path):
    with consortium(tmp_path) as cluster:
        hub = separate_charters(cluster)
        ben = new_analyst(cluster, "ben", hub)
        old = shutil.copy(hub, tmp_path / "old.toml")
        amend(ben, charter=old)
        cyd = new_analyst(cluster, "cyd", hub)
        accept(cluster, "site01", hub)
        until(lambda: is_accepted(cyd), "the coordinator to know cyd")
        # A submission is recorded only after the editions before it.
        cluster.scan("--pheno", "height")
        assert is_accepted(ben)

        cluster.kill(COORDINATOR)
        branch = shutil.copy(old, tmp_path / "branch.toml")
        charter("remove", branch, "--analyst", "ben")
        accept(cluster, "site03", branch)
        replace(hub, branch)
        cluster.start(COORDINATOR)
        cluster.run("scan", "list")
        assert not is_accepted(ben)
        until(lambda: charter("check", hub)["edition"] == 4, "the branch to be set aside")
        assert "old edition" in doctor(cluster.config(COORDINATOR))["charter"]

        # The site that accepted the other branch is told, and can leave it.
        gateway = cluster.config("site03-gateway")
        until(lambda: "another branch" in doctor(gateway)["charter"], "site03 to hear of it")
        words = ("charter", "accept", "--gateway", gateway, "--from", hub)
        assert "--switch-branch" in cofit(*words, check=False).stderr
        accept(cluster, "site03", hub, "--switch-branch")
        restart(cluster, "site03-gateway")
        accept(cluster, "site02", hub)
        cluster.wait(cofit("scan", "submit", "--pheno", "height", "--profile", cyd).stdout.strip())

        # An old copy in the coordinator's own folder is not amended at all.
        latest = Path(f"{hub}.latest")
        until(lambda: charter("check", latest)["edition"] == 4, "the edition to be kept")
        cluster.kill(COORDINATOR)
        replace(hub, old)
        refused = cofit("charter", "remove", hub, "--analyst", "ben", check=False)
        assert refused.returncode != 0 and "old copy" in refused.stderr


def test_a_site_that_is_removed_on_an_old_copy_leaves(tmp_path):
    with consortium(tmp_path, sites=4) as cluster:
        hub = separate_charters(cluster)
        old = shutil.copy(hub, tmp_path / "old.toml")
        ben = new_analyst(cluster, "ben", hub)
        until(lambda: is_accepted(ben), "the coordinator to know ben")
        # A submission is recorded only after the editions before it.
        cluster.scan("--pheno", "height")
        charter("remove", old, "--site", "site04")
        replace(hub, old)
        until(lambda: charter("check", hub)["edition"] == 3, "the removal to be repeated")
        staying = ["site01", "site02", "site03"]
        assert charter("check", hub)["groups"] == [staying]
        for site in staying:
            accept(cluster, site, hub)
        cofit("freeze", "--variants", cluster.state / "variants.tsv", "--profile", ben)


def test_simultaneous_amendments_are_all_kept(tmp_path):
    file = tmp_path / "charter.toml"
    keys = [cofit("key", "new", tmp_path / f"{n}.key").stdout.strip() for n in range(25)]
    sites = [word for n in range(3) for word in ("--site", f"site{n},{keys[n]},100")]
    others = ("--analyst", f"ada,{keys[3]}", "--coordinator", f"hub,{keys[4]},hub:1")
    cofit("charter", "init", "--out", file, "--name", "x", "--policy", "standard", *sites, *others)
    add = [COFIT, "charter", "add", file, "--analyst"]
    commands = [[*add, f"{key[-8:]},{key}"] for key in keys[5:]]
    running = [subprocess.Popen(command, stdout=subprocess.DEVNULL) for command in commands]
    assert [process.wait() for process in running] == [0] * 20
    assert charter("check", file)["edition"] == 21


def test_acceptances_on_different_days_add_up_and_outlive_a_disk(tmp_path):
    with consortium(tmp_path) as cluster:
        hub, first = separate_charters(cluster), cluster.state / "charter.toml"
        new = next_key(cluster, "site01")
        charter("rotate", hub, "--site", f"site01,{new}")
        # The site that rotates is the first to accept, and no two sites sign the same edition.
        for site, newcomer in (("site01", "ben"), ("site02", "cyd"), ("site03", "dev")):
            new_analyst(cluster, newcomer, hub)
            accept(cluster, site, hub)
        install_key(cluster, "site01", new)
        wait_for_switch(cluster, "site01")
        cofit("verify", cluster.scan("--pheno", "height"), "--charter", first)

        cluster.kill("site02-gateway")
        restored = file_of(cluster, "site02-gateway")
        replace(restored, first)
        cluster.start("site02-gateway")
        until(lambda: charter("check", restored)["edition"] > 1, "site02 to catch up")
        cluster.scan("--pheno", "disease")
        # It had accepted one more edition, for which too few of the others can vouch.
        assert charter("check", restored)["edition"] == 3


def test_a_corrected_rotation_leaves_the_key_in_use(tmp_path):
    with consortium(tmp_path) as cluster:
        hub, gateway = separate_charters(cluster), cluster.config("site01-gateway")
        mistaken = cofit("key", "new", tmp_path / "mistaken.key").stdout.strip()
        charter("rotate", hub, "--site", f"site01,{mistaken}")
        charter("rotate", hub, "--site", f"site01,{next_key(cluster, 'site01')}")
        ben = new_analyst(cluster, "ben", hub)
        until(lambda: is_accepted(ben), "the coordinator to have all three editions")
        assert connects(gateway, "coordinator")
        cluster.scan("--pheno", "height")


def test_readers_follow_when_most_sites_leave(tmp_path):
    with consortium(tmp_path, sites=7) as cluster:
        hub, first = separate_charters(cluster), cluster.state / "charter.toml"
        staying, leaving = sorted(charter("check", hub)["groups"], key=len)
        charter("remove", hub, "--site", ",".join(leaving))
        ben = new_analyst(cluster, "ben", hub)
        until(lambda: is_accepted(ben), "the coordinator to remove the sites")
        for site in staying + leaving:
            accept(cluster, site, hub)
        cofit("freeze", "--variants", cluster.state / "variants.tsv", "--profile", ben)
        submit = lambda: cluster.run("scan", "submit", "--pheno", "height", check=False).stdout
        scan_id = until(submit, "an analyst who has the first edition to submit").strip()
        cluster.wait(scan_id)
        cofit("verify", cluster.results(scan_id), "--charter", first)


def test_a_scan_that_a_departure_ends_blames_no_altered_record(tmp_path):
    with consortium(tmp_path, sites=4) as cluster:
        cluster.kill("site01-worker-1")
        scan_id = cluster.submit("--pheno", "height")
        # The next coordinator reads the freeze only after one of its signers has left.
        cluster.kill(COORDINATOR)
        charter("remove", cluster.state / "charter.toml", "--site", "site04")
        cluster.start(COORDINATOR)
        outcome = cluster.outcome(scan_id)
        assert outcome["state"] == "incomplete"
        assert "groups or rules changed since the freeze; run `cofit freeze`" in outcome["reason"]


def test_a_coordinator_is_replaced_without_a_restart_or_a_new_file(tmp_path):
    with consortium(tmp_path, coordinators=2) as cluster:
        file, second = cluster.state / "charter.toml", "coordinator-2"
        entry = settings_of(file)["coordinators"][1]
        with closing(sqlite3.connect(cluster.state / "ledger/ledger.sqlite", timeout=60)) as db:
            query = "SELECT 1 FROM leases WHERE name LIKE 'answer/%' AND holder = ?"
            leases = lambda: db.execute(query, [second]).fetchall()
            until(leases, "the second to show that it shares the database")
        cluster.kill(second)
        charter("remove", file, "--coordinator", second)
        old = shutil.copy(file, tmp_path / "old.toml")
        ada = ("--profile", profile(tmp_path, "ada", old, settings_of(cluster.profile)["key"]))
        charter("add", file, "--coordinator", "{name},{key},{address}".format(**entry))
        ben = new_analyst(cluster, "ben", file)
        # The sites run this scan only once they have accepted the second coordinator.
        first = cofit("scan", "submit", "--pheno", "height", "--profile", ben).stdout.strip()
        cluster.wait(first)
        cofit("scan", "results", first, "--out", tmp_path / "1.tsv", *ada)

        # The first coordinator is removed but goes on running, so the command waits for the second.
        charter("remove", file, "--coordinator", COORDINATOR)
        sites = lambda: doctor(ada[1]).get("site", "")
        until(lambda: sites().count("is not connected") == 3, "the sites to leave it")
        command = [COFIT, "scan", "submit", "--pheno", "disease", "--no-site-intercepts", *ada]
        pipe = subprocess.PIPE
        with subprocess.Popen(command, stdout=pipe, stderr=pipe, text=True) as submission:
            with pytest.raises(subprocess.TimeoutExpired):
                submission.wait(3)
            cluster.start(second)
            scan_id = submission.communicate()[0].strip()
        cluster.wait(scan_id)

        cluster.kill(COORDINATOR)
        cofit("scan", "results", scan_id, "--out", tmp_path / "2.tsv", *ada)


def test_the_custodian_serves_a_renamed_site(tmp_path):
    options = ("--sites", 3, "--people", 900, "--variants", 1500)
    cofit("synth", "--out", tmp_path / "data", "--arrays", *options)
    with Cluster(tmp_path / "data", tmp_path / "state", NO_ADMISSION, workers=1) as cluster:
        hub, backup = separate_charters(cluster), copy_of_gateway(cluster, "site02")
        until(lambda: connects(backup, "custodian"), "the custodian to start")
        edited = tmp_path / "edited.toml"
        edited.write_text(hub.read_text().replace('"site01"', '"north"'))
        charter("amend", hub, "--from", edited)
        # The refusal of this site's old key shows that the custodian has the later editions.
        new = next_key(cluster, "site02")
        charter("rotate", hub, "--site", f"site02,{new}")
        for site in ("site01", "site02", "site03"):
            accept(cluster, site, hub)
        install_key(cluster, "site02", new)
        until(lambda: not connects(backup, "custodian"), "the custodian to refuse the old key")
        assert connects(cluster.config("site01-gateway"), "custodian")


def test_the_custodian_follows_the_sites_keys(tmp_path):
    options = ("--sites", 3, "--people", 900, "--variants", 1500)
    cofit("synth", "--out", tmp_path / "data", "--arrays", *options)
    with Cluster(tmp_path / "data", tmp_path / "state", NO_ADMISSION, workers=1) as cluster:
        hub, backup = separate_charters(cluster), copy_of_gateway(cluster, "site01")
        until(lambda: connects(backup, "custodian"), "the custodian to start")
        new = next_key(cluster, "site01")
        charter("rotate", hub, "--site", f"site01,{new}")
        for site in ("site01", "site02", "site03"):
            accept(cluster, site, hub)
        install_key(cluster, "site01", new)
        until(lambda: not connects(backup, "custodian"), "the custodian to refuse the old key")
        assert connects(cluster.config("site01-gateway"), "custodian")
