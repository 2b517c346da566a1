"""`cofit doctor` tells who lacks an edition of the charter, and whether that matters."""

import shutil

import pytest
from e2e.cluster import cofit, until
from e2e.ports import free_port
from e2e.settings import amend, settings_of

from .support import doctor, names
from .test_charter import charter, is_accepted, new_analyst, profile, rotate
from .test_charter_history import COORDINATOR, consortium, file_of, separate_charters

SECOND = "coordinator-2"


def revoke_at_a_stopped_coordinator(cluster):
    """Stops every gateway, and removes an analyst only in the first coordinator's file."""
    cluster.wait(scan := cluster.submit("--pheno", "height"))
    ben = new_analyst(cluster, "ben", cluster.state / "charter.toml")
    hub = separate_charters(cluster)
    until(lambda: is_accepted(ben), "ben to be accepted")
    for node in (COORDINATOR, *names(cluster, "gateway")):
        cluster.kill(node)
    charter("remove", hub, "--analyst", "ben")
    return ben, scan


def test_a_revocation_that_another_coordinator_lacks(tmp_path):
    with consortium(tmp_path, coordinators=2) as cluster:
        revoke_at_a_stopped_coordinator(cluster)
        config = cluster.config(COORDINATOR)
        until(lambda: f"fail: {SECOND} lacks" in doctor(config)["charter"], "a failure")
        assert "never replace that file" in doctor(config)["charter"]
        charter("remove", file_of(cluster, SECOND), "--analyst", "ben")
        until(lambda: "fail:" not in doctor(config)["charter"], "the edition to be taken")


@pytest.mark.parametrize("options", [{"coordinators": 2}, {"standby": True}], ids=str)
@pytest.mark.parametrize("has_diverged", [False, True])
def test_a_revocation_at_a_waiting_coordinator_reaches_the_other(tmp_path, options, has_diverged):
    with consortium(tmp_path, **options) as cluster:
        ben, scan = revoke_at_a_stopped_coordinator(cluster)
        if has_diverged:
            new_analyst(cluster, "cleo", file_of(cluster, SECOND))
        cluster.start(COORDINATOR)
        analysts = lambda: [it["name"] for it in settings_of(file_of(cluster, SECOND))["analysts"]]
        until(lambda: "ben" not in analysts(), "the revocation")
        for words in [("list",), ("results", scan, "--out", tmp_path / "rows.tsv")]:
            refused = cofit("scan", *words, "--profile", ben, check=False)
            assert refused.returncode and "does not accept our key" in refused.stderr, (
                refused.stderr
            )


def test_a_coordinator_keeps_its_key_until_a_removal_of_sites_is_published(tmp_path):
    with consortium(tmp_path, sites=7) as cluster:
        cluster.wait(cluster.submit("--pheno", "height"))
        leaving = ["site04", "site05", "site06", "site07"]
        file = cluster.state / "charter.toml"
        for site in leaving:
            cluster.kill(gateway := f"{site}-gateway")
            amend(cluster.config(gateway), charter=shutil.copy(file, tmp_path / f"{site}.toml"))
        charter("remove", file, "--site", ",".join(leaving))
        rotate(cluster, COORDINATOR, "coordinator", COORDINATOR, file)
        has_said = lambda words: words in cluster.log(COORDINATOR)
        until(lambda: has_said("removal of sites") or has_said("switched to"), "a decision")
        assert not has_said("switched to")
        for site in leaving:
            cluster.start(f"{site}-gateway")
        until(lambda: has_said("switched to the new key"), "the new key")
        cluster.run("freeze", "--variants", cluster.state / "variants.tsv")


def test_an_analyst_follows_the_new_key_of_a_coordinator(tmp_path):
    with consortium(tmp_path) as cluster:
        file = cluster.state / "charter.toml"
        first = shutil.copy(file, tmp_path / "first.toml")
        key = cluster.profile.parent / settings_of(cluster.profile)["key"]
        rotate(cluster, COORDINATOR, "coordinator", COORDINATOR, file)
        until(lambda: "switched to the new key" in cluster.log(COORDINATOR), "the new key")
        ada = profile(tmp_path, "ada", first, key)
        until(lambda: "fail:" not in str(doctor(ada)), "the doctor to pass")


def test_an_analyst_needs_no_coordinator_that_was_only_added(tmp_path):
    with consortium(tmp_path) as cluster:
        file = cluster.state / "charter.toml"
        first = shutil.copy(file, tmp_path / "first.toml")
        key = cluster.profile.parent / settings_of(cluster.profile)["key"]
        spare = cofit("key", "new", tmp_path / "spare.key").stdout.strip()
        charter("add", file, "--coordinator", f"spare,{spare},127.0.0.1:{free_port()}")
        # The sites have endorsed the edition once a scan's export makes a reader keep it.
        scan = cluster.submit("--pheno", "height")
        cluster.wait(scan)
        reader = shutil.copy(first, tmp_path / "reader-charter.toml")
        export = ("scan", "results", scan, "--out", tmp_path / "rows.tsv")
        options = ("--profile", profile(tmp_path, "reader", reader, key))

        def is_endorsed():
            (tmp_path / "rows.tsv").unlink(missing_ok=True)
            cofit(*export, *options, check=False)
            return any(spare in it.read_text() for it in tmp_path.glob("reader*.latest"))

        until(is_endorsed, "the sites to endorse the edition")
        assert "fail:" not in str(doctor(profile(tmp_path, "ada", first, key)))
