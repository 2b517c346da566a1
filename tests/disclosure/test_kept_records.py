"""What a site keeps on its disk follows withdrawals, ended scans, approvals and the policy."""

import json
import shutil
import subprocess
from contextlib import contextmanager
from pathlib import Path

import pytest
from e2e.cluster import COFIT, NO_ADMISSION, SMALL_GROUPS, Cluster, cofit, paused, synth, until
from e2e.cohorts import read_phenotypes, write_phenotypes
from e2e.settings import settings_of
from faults.test_ledger_damage import COORDINATOR, damage, stop_coordinator
from operating.support import doctor
from operating.test_charter import is_accepted, new_analyst

from .cohort import (
    audit_log,
    edit,
    is_held,
    passes,
    restart,
    wait_for_sites,
    withdraw,
    write_cohorts,
)

# What these tests wait for takes a second or two. The limit only ends a failing test.
LIMIT_S = 120


@pytest.fixture(scope="module")
def long_scans(tmp_path_factory):
    folder = tmp_path_factory.mktemp("kept")
    data = synth(folder / "data", sites=3, people=1500, variants=30_000)
    with Cluster(data, folder / "state", NO_ADMISSION, workers=1) as cluster:
        yield cluster


@contextmanager
def part_done(cluster, *words):
    """Submits a scan, and keeps a worker paused once some of its rows are published."""
    wait_for_sites(cluster)
    with paused(cluster.node(name="site01-worker-1")["pid"]):
        scan = cluster.submit("--pheno", "disease", *words)
        cluster.hold_midway(scan, "site01-worker-1")
        assert kept_files(cluster, scan, "site02") and kept_files(cluster, scan, "site03")
        yield scan


def folder(cluster, site, setting):
    return Path(settings_of(cluster.config(f"{site}-gateway"))[setting])


def kept_files(cluster, scan, site):
    return list((folder(cluster, site, "state_dir") / "columns").glob(f"{scan}*"))


def wait_for_deletion(cluster, scan, site):
    until(lambda: not kept_files(cluster, scan, site), "the columns to be deleted", LIMIT_S)


def test_a_site_that_was_away_at_a_cancel_deletes_the_scans_columns(long_scans):
    with part_done(long_scans) as scan:
        restart(long_scans, ["site02"], lambda: long_scans.run("scan", "cancel", scan))
    wait_for_deletion(long_scans, scan, "site02")


def test_the_sites_delete_the_columns_of_a_revoked_analysts_scan(long_scans):
    charter = long_scans.state / "charter.toml"
    ben = new_analyst(long_scans, "ben", charter)
    until(lambda: is_accepted(ben), "the new analyst to be accepted")
    with part_done(long_scans, "--profile", ben) as scan:
        key = cofit("key", "show", settings_of(ben)["key"]).stdout.strip()
        cofit("charter", "revoke", charter, key)
        assert long_scans.outcome(scan)["state"] == "cancelled"
    wait_for_deletion(long_scans, scan, "site02")


def test_a_withdrawal_ends_a_scan_that_waits_for_another_site(long_scans):
    cluster, site = long_scans, long_scans.data / "sites/site03"
    with part_done(cluster) as scan:
        cluster.kill("site02-gateway")
    until(lambda: "site02" in (cluster.scan_status(scan)["reason"] or ""), "the scan to wait")
    table = read_phenotypes(site)
    leaving = table.dropna().index[0]
    (site / "withdrawn.txt").write_text(f"{table.IID[leaving]}\n")
    write_phenotypes(site, table.drop(leaving))
    wait_for_deletion(cluster, scan, "site03")
    status = cluster.outcome(scan)
    cluster.start("site02-gateway")
    assert status["state"] == "failed" and "has withdrawn" in status["reason"], status
    wait_for_deletion(cluster, scan, "site02")


@pytest.fixture
def data(tmp_path):
    return write_cohorts(tmp_path / "data", 300, ["y", "z"])


def snapshot(cluster, site, tmp_path):
    """Copies all of a site's disk, and returns the function that restores it."""
    made = []
    restart(cluster, [site], lambda: made.append(copy_disk(cluster, site, tmp_path)))
    return made[0]


def copy_disk(cluster, site, tmp_path):
    """Does the same for a site whose gateway is stopped."""
    disk = [folder(cluster, site, name) for name in ("state_dir", "history_dir")]
    disk.append(cluster.data / "sites" / site)
    copies = {path: tmp_path / f"old{n}" for n, path in enumerate(disk)}
    for path, copy in copies.items():
        shutil.copytree(path, copy)

    def restore():
        for path, copy in copies.items():
            shutil.rmtree(path)
            shutil.copytree(copy, path)

    return restore


def test_a_restored_site_obeys_the_withdrawals_that_it_had_under_another_name(data, tmp_path):
    (data / "sites/a/withdrawn.txt").write_text("")
    with Cluster(data, tmp_path / "state", NO_ADMISSION) as cluster:
        everyone, restore = passes(cluster, "y")["people"], snapshot(cluster, "a", tmp_path)
        withdraw(cluster, "a123")
        assert passes(cluster, "y")["people"] == everyone - 1

        charter, edited = cluster.state / "charter.toml", tmp_path / "edited.toml"
        edited.write_text(charter.read_text().replace('"a"', '"a-hospital"'))
        cluster.kill("a-gateway")
        restore()
        cofit("charter", "amend", charter, "--from", edited)
        cluster.start("a-gateway")
        freeze = ("freeze", "--variants", cluster.state / "variants.tsv")
        until(lambda: "a-hospital" in sum(cluster.status()["groups"], []), "the new name")
        until(lambda: cluster.run(*freeze, check=False).returncode == 0, "a new freeze")
        assert passes(cluster, "y")["people"] == everyone - 1
        assert "confirm-list" not in cluster.log("b-gateway")


def test_a_site_on_an_old_copy_of_its_whole_disk_obeys_later_withdrawals(data, tmp_path):
    (data / "sites/a/withdrawn.txt").write_text("")
    with Cluster(data, tmp_path / "state", SMALL_GROUPS) as cluster:
        everyone, restore = passes(cluster, "y")["people"], snapshot(cluster, "a", tmp_path)

        # The first withdrawal has only held a scan, and a rebuild has accepted the second.
        withdraw(cluster, "a123")
        held = is_held(cluster, "pair check", "y")
        restart(cluster, "a", restore)
        is_held(cluster, "pair check", "y")
        withdraw(cluster, "a124")
        wait_for_sites(cluster)
        cluster.rebuild()
        assert cluster.outcome(held)["people"] == everyone - 2
        restart(cluster, "a", restore)
        assert passes(cluster, "y")["people"] == everyone - 2
        assert "withdrawals that this site had lost" in cluster.log("a-gateway")

        others = [cluster.state / "ledger", folder(cluster, "b", "history_dir")]
        files = [path for other in others for path in other.rglob("*") if path.is_file()]
        assert not any(b"\x04a123" in path.read_bytes() for path in files)


def test_a_withdrawal_during_an_outage_outlives_the_disk_once_it_is_confirmed(data, tmp_path):
    def unpublished():
        done = cofit("withdrawals", "review", "--gateway", cluster.config("a-gateway"), "--json")
        return json.loads(done.stdout)["unpublished"]

    (data / "sites/a/withdrawn.txt").write_text("")
    with Cluster(data, tmp_path / "state", NO_ADMISSION) as cluster:
        everyone, restore = passes(cluster, "y")["people"], snapshot(cluster, "a", tmp_path)
        cluster.kill(COORDINATOR)
        withdraw(cluster, "a123")
        assert unpublished() == ["a123"]
        cluster.start(COORDINATOR)
        until(lambda: not unpublished(), "the ledger to have the withdrawal", LIMIT_S)
        restart(cluster, "a", restore)
        assert passes(cluster, "y")["people"] == everyone - 1


@contextmanager
def unconfirmed_forget(cluster, entry):
    """Runs `withdrawals forget` at site a until it says that it waits, and kills it afterwards."""
    words = [COFIT, "withdrawals", "forget", entry, "--gateway", cluster.config("a-gateway")]
    with subprocess.Popen(words, stderr=subprocess.PIPE, text=True) as command:
        try:
            assert "waiting for the gateway" in command.stderr.readline()
            yield command
        finally:
            command.kill()


def test_a_forget_is_confirmed_only_once_published_and_then_outlives_a_repair(data, tmp_path):
    (listed := data / "sites/a/withdrawn.txt").write_text("a123\n")
    with Cluster(data, tmp_path / "state", NO_ADMISSION) as cluster:
        without = passes(cluster, "y")["people"]
        stop_coordinator(cluster)
        damage(cluster.state / "ledger", "name LIKE 'submission/%'", mask=255)
        listed.write_text("")
        with unconfirmed_forget(cluster, "a123") as command:
            cluster.start(COORDINATOR)
            assert command.wait() == 0
        restart(cluster, "a", lambda: None)
        assert passes(cluster, "y")["people"] == without + 1


def test_a_returning_disk_forgets_no_withdrawal_until_the_operator_repeats_it(data, tmp_path):
    def decide(*words):
        done = cofit("withdrawals", *words, "--gateway", cluster.config("a-gateway"), "--json")
        return json.loads(done.stdout).get("obeyed_again")

    listed = data / "sites/a/withdrawn.txt"
    listed.write_text("a123\n")
    with Cluster(data, tmp_path / "state", NO_ADMISSION) as cluster:
        without = passes(cluster, "y")["people"]
        listed.write_text("")
        earlier_disk = snapshot(cluster, "a", tmp_path / "earlier")
        cluster.kill("a-gateway")
        with unconfirmed_forget(cluster, "a123"):
            later_disk = copy_disk(cluster, "a", tmp_path / "later")
        earlier_disk()
        listed.write_text("a123\n")
        cluster.start("a-gateway")
        assert passes(cluster, "y")["people"] == without

        restart(cluster, "a", later_disk)
        assert passes(cluster, "y")["people"] == without
        assert decide("review") == ["a123"]
        assert decide("forget", "a123") == []
        assert passes(cluster, "y")["people"] == without + 1
        restart(cluster, "a", lambda: None)
        assert passes(cluster, "y")["people"] == without + 1


def test_a_damaged_event_in_the_ledger_cancels_no_withdrawal(data, tmp_path):
    listed = data / "sites/a/withdrawn.txt"
    listed.write_text("a123\n")
    with Cluster(data, tmp_path / "state", NO_ADMISSION) as cluster:
        without, url = passes(cluster, "y")["people"], cluster.state / "ledger"
        listed.write_text("")
        earlier_disk = snapshot(cluster, "a", tmp_path / "earlier")
        cluster.kill("a-gateway")
        with unconfirmed_forget(cluster, "a123"):
            later_disk = copy_disk(cluster, "a", tmp_path / "later")
        earlier_disk()
        listed.write_text("a123\n")
        cluster.start("a-gateway")
        assert passes(cluster, "y")["people"] == without

        stop_coordinator(cluster)
        cluster.kill("a-gateway")
        later_disk()
        # The byte after the header is the kind of event, and 14 is a site's withdrawals.
        damage(url, "kind = 'event' AND substr(body, 4, 1) = x'0e'", mask=255)
        cluster.start(COORDINATOR)
        cluster.start("a-gateway")
        until(
            lambda: "warn" not in doctor(cluster.profile).get("site", "warn"),
            "the sites to be ready",
        )
        cluster.run("traits")
        assert passes(cluster, "y")["people"] == without


def test_the_values_that_strict_stored_are_deleted_under_the_policy_none(data, tmp_path):
    with Cluster(data, tmp_path / "state", SMALL_GROUPS, policy="strict") as cluster:
        values = folder(cluster, "a", "history_dir") / "checks/values"
        passes(cluster, "y")
        assert any(path.is_file() for path in values.rglob("*"))
        charter, edited = cluster.state / "charter.toml", tmp_path / "edited.toml"
        edited.write_text(charter.read_text().replace('policy = "strict"', 'policy = "none"', 1))
        cofit("charter", "amend", charter, "--from", edited)
        until(lambda: not values.exists(), "the values to be deleted", LIMIT_S)


def test_an_approval_reaches_the_audit_log_of_every_site_once(data, tmp_path):
    def add_outliers(table):
        table.loc[0, "y"] = 1000

    def count(site):
        return audit_log(cluster, site).count(f"the ledger has an approval of scan {scan}")

    with Cluster(data, tmp_path / "state", SMALL_GROUPS) as cluster:
        own, (away, connected, _) = sorted(cluster.status()["groups"])
        edit(cluster, own[:1], add_outliers)
        scan = is_held(cluster, "outlier", "y", "--sites", ",".join(own))
        cluster.kill(f"{away}-gateway")
        cluster.approve(scan, "minute 12")
        until(lambda: "minute 12" in audit_log(cluster, connected), "the line", LIMIT_S)
        cluster.start(f"{away}-gateway")
        until(lambda: "minute 12" in audit_log(cluster, away), "the late line", LIMIT_S)
        wait_for_sites(cluster)
        assert count(away) == count(connected) == 1
