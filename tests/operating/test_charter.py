"""The charter's history: members and keys change on a running cluster, and every result lasts."""

import json
import shutil
import signal
import subprocess
import time
from pathlib import Path

from e2e.cluster import COFIT, NO_ADMISSION, SMALL_GROUPS, Cluster, cofit, synth, until
from e2e.settings import amend, settings_of
from oracle import Data, Scan, compare

from .support import doctor, names, restart

GATEWAY, WORKER, COORDINATOR = "site02-gateway", "site02-worker-1", "coordinator-1"


def charter(verb, file, *words):
    return json.loads(cofit("charter", verb, file, *words, "--json").stdout)


def profile(folder, name, charter_file, key):
    path = folder / f"{name}.toml"
    path.write_text(f'charter = "{charter_file}"\nkey = "{key}"\n')
    return path


def new_analyst(cluster, name, file, *words):
    key = cluster.state / f"{name}.key"
    charter("add", file, "--analyst", f"{name},{cofit('key', 'new', key).stdout.strip()}", *words)
    return profile(cluster.state, name, file, key)


def rotate(cluster, node, role, name, file):
    """Rotates a running node's key, and returns the old and the new public key."""
    key = Path(settings_of(cluster.config(node))["key"])
    old = cofit("key", "show", key).stdout.strip()
    new = cofit("key", "rotate", key, key.with_suffix(".next")).stdout.strip()
    assert not charter("rotate", file, f"--{role}", f"{name},{new}")["needs_freeze"]
    key.with_suffix(".next").replace(key)
    return old, new


def pids(cluster):
    return {node["name"]: node["pid"] for node in cluster.nodes()}


def is_accepted(who):
    return cofit("scan", "list", "--profile", who, check=False).returncode == 0


def rows(path):
    return [line for line in Path(path).read_text().splitlines() if not line.startswith("#")]


def test_results_outlive_every_change_of_members_and_keys(tmp_path):
    data, outside = synth(tmp_path / "data", sites=7, people=4200, variants=12000), tmp_path / "out"
    outside.mkdir()
    (data / "sites/site07").rename(outside / "site07")
    with Cluster(data, tmp_path / "state", SMALL_GROUPS, workers=1) as cluster:
        file, at_first = cluster.state / "charter.toml", pids(cluster)
        first_charter = shutil.copy(file, tmp_path / "first.toml")
        behind = profile(tmp_path, "behind", first_charter, settings_of(cluster.profile)["key"])
        exports = {}

        def export(scan_id):
            cluster.wait(scan_id)
            exports[scan_id] = cluster.results(scan_id, tmp_path / f"{scan_id}.tsv")
            return exports[scan_id]

        def is_pooled(scan_id, trait, *covariates):
            scan = Scan(trait, covariates, groups=cluster.status()["groups"], needs_voters=True)
            compare(Data(data), scan, export(scan_id), sample=100).require()

        export(cluster.submit("--pheno", "height"))

        # An analyst joins and two nodes rotate their keys, all during a scan and with no restart.
        cluster.signal(WORKER, signal.SIGSTOP)
        running = cluster.submit("--pheno", "disease", "--covar", "age", "--expires-in", "20s")
        expired_by = time.time() + 21
        cluster.hold_midway(running, WORKER)
        until(lambda: time.time() > expired_by, "the running scan's request to expire")
        ben = new_analyst(cluster, "ben", file)
        old_key, new_key = rotate(cluster, GATEWAY, "site", "site02", file)
        amend(cluster.config(WORKER), gateway_key=new_key)
        rotate(cluster, COORDINATOR, "coordinator", COORDINATOR, file)
        for node in (GATEWAY, COORDINATOR):
            until(lambda: "switched to the new key" in cluster.log(node), f"{node}'s new key")
        cluster.signal(WORKER, signal.SIGCONT)
        is_pooled(running, "disease", "age")
        export(cofit("scan", "submit", "--pheno", "height", "--profile", ben).stdout.strip())
        assert pids(cluster) == at_first

        assert charter("revoke", file, old_key)["needs_freeze"]
        charter("remove", file, "--analyst", "ben")

        # A dry run says what joining needs, and changes nothing.
        stranger, before = cofit("key", "new", tmp_path / "x.key").stdout.strip(), file.read_text()
        needs = charter("add", file, "--site", f"site07,{stranger},600", "--dry-run")
        assert needs["needs_freeze"] and needs["needs_approver"] and file.read_text() == before
        assert needs["needs_consent_of"] == ["site07"]
        assert sorted(map(len, needs["groups"])) == [3, 4]
        needs = charter("reimpute", file, "--site", "site01", "--dry-run")
        assert needs["needs_approver"] and needs["needs_consent_of"] == ["site01"]

        def scan_with(sites):
            """Scans after a change of sites, which an approver may have to allow."""
            cluster.up()
            assert sorted(sum(cluster.status()["groups"], [])) == sorted(sites)
            scan_id = cluster.submit("--pheno", "height")
            if cluster.wait(scan_id, check=False).returncode != 0:
                cluster.as_approver("scan", "approve", scan_id, "--reason", "the sites changed")
            is_pooled(scan_id, "height")

        everyone = [f"site0{number}" for number in range(1, 8)]
        (outside / "site07").rename(data / "sites/site07")
        scan_with(everyone)
        small, large = sorted(cluster.status()["groups"], key=len)
        for leaving in ([large[0]], small):
            for site in leaving:
                (data / "sites" / site).rename(outside / site)
                everyone.remove(site)
            scan_with(everyone)

        for scan_id, earlier in exports.items():
            for who in (cluster.profile, behind):
                again = tmp_path / "again.tsv"
                cofit("scan", "results", scan_id, "--out", again, "--profile", who)
                assert rows(again) == rows(earlier)
                cofit("verify", earlier, "--profile", who)
        cluster.down()
        for earlier in exports.values():
            for trusted in (first_charter, file):
                cofit("verify", earlier, "--charter", trusted)


def test_each_site_decides_for_itself_and_remembers(tmp_path):
    data = synth(tmp_path / "data", sites=3, people=900, variants=100)
    with Cluster(data, tmp_path / "state", NO_ADMISSION, workers=1) as cluster:
        # Every node gets a charter file of its own, and site02 does not delegate.
        copies = {
            name: tmp_path / f"{name}.toml" for name in names(cluster, "gateway", "coordinator")
        }
        for name, copy in copies.items():
            amend(cluster.config(name), charter=shutil.copy(cluster.state / "charter.toml", copy))
        amend(cluster.config(GATEWAY), accept_approved_amendments=False)
        restart(cluster, *copies)
        hub, approver = copies.pop(COORDINATOR), ("--sign", cluster.state / "keys/approver.key")
        editions = lambda: [charter("check", copy)["edition"] for copy in copies.values()]

        def accept():
            wanted = charter("check", hub)["fingerprint"]
            words = ("charter", "accept", "--gateway", cluster.config(GATEWAY))
            until(lambda: wanted in cofit(*words, check=False).stdout, "the proposal to arrive")
            assert "amendment awaits" in doctor(cluster.config(GATEWAY))["charter"]
            assert cofit(*words, "--fingerprint", "0" * 64, check=False).returncode != 0
            cofit(*words, "--fingerprint", wanted)

        # No site follows the coordinator alone, and scans by earlier analysts go on meanwhile.
        ben = new_analyst(cluster, "ben", hub)
        until(lambda: is_accepted(ben), "the coordinator to know ben")
        bens = cofit("scan", "submit", "--pheno", "height", "--profile", ben).stdout.strip()
        reason = lambda: cluster.scan_status(bens)["reason"] or ""
        until(lambda: "cofit charter accept" in reason(), "the scan to wait")
        cluster.scan("--pheno", "disease")
        assert editions() == [1, 1, 1]
        own_key = cofit("charter", "amend", hub, "--sign", cluster.state / "ben.key", check=False)
        assert "not an approver's key" in own_key.stderr

        charter("amend", hub, *approver)
        until(lambda: editions() == [2, 1, 2], "the delegating sites to accept")
        until(lambda: "site02" in reason(), "the scan to wait for site02")
        assert cluster.scan_status(bens)["published"] == 0
        accept()
        cluster.wait(bens)

        # A site goes on with its old key for as long as another has not accepted the new one.
        rotate(cluster, "site01-gateway", "site", "site01", hub)
        charter("amend", hub, *approver)
        until(lambda: "accepted the new one: site02" in cluster.log("site01-gateway"), "site01")
        cluster.scan("--pheno", "disease")
        accept()
        until(lambda: "switched to the new key" in cluster.log("site01-gateway"), "the new key")
        cluster.scan("--pheno", "disease")

        # A coordinator that comes back without a revocation learns of it from the sites.
        old_hub = shutil.copy(hub, tmp_path / "old-hub.toml")
        amend(ben, charter=old_hub)
        cluster.kill(COORDINATOR)
        charter("remove", hub, "--analyst", "ben", *approver)
        for copy in copies.values():
            Path(shutil.copy(hub, tmp_path / "next.toml")).replace(copy)
        shutil.copy(old_hub, hub)
        cluster.start(COORDINATOR)
        until(lambda: charter("check", hub)["edition"] == 4, "the coordinator to catch up")
        assert not is_accepted(ben)

        # Nor does an old file undo it at a running site.
        Path(shutil.copy(old_hub, tmp_path / "next.toml")).replace(copies[GATEWAY])
        until(lambda: editions() == [4, 4, 4], "the gateway to put its charter back")


def test_who_may_control_a_scan_and_until_when(tmp_path):
    data = synth(tmp_path / "data", sites=3, people=900, variants=100)
    with Cluster(data, tmp_path / "state", NO_ADMISSION, workers=1) as cluster:
        file = cluster.state / "charter.toml"
        ben = new_analyst(cluster, "ben", file)
        until(lambda: is_accepted(ben), "the coordinator to know ben")
        cluster.kill(WORKER)
        bens = cofit("scan", "submit", "--pheno", "height", "--profile", ben).stdout.strip()
        assert "belongs to ben" in cluster.as_approver("scan", "cancel", bens, check=False).stderr
        cofit("scan", "cancel", bens, "--profile", ben)
        assert "belongs to ben" in cluster.run("scan", "resume", bens, check=False).stderr
        cluster.as_approver("scan", "resume", bens)
        assert cluster.scan_status(bens)["state"] == "queued"
        charter("remove", file, "--analyst", "ben")
        until(
            lambda: cluster.as_approver("scan", "cancel", bens, check=False).returncode == 0, "it"
        )
        assert cluster.scan_status(bens)["state"] == "cancelled"

        # The sites see this request only after it has expired.
        late = cluster.submit("--pheno", "disease", "--expires-in", "1s")
        time.sleep(2)
        cluster.start(WORKER)
        assert "expired" in cluster.wait(late, check=False).stderr
        assert cluster.scan_status(late)["published"] == 0


def test_a_killed_rotation_leaves_a_whole_key_or_none(tmp_path):
    cofit("key", "new", tmp_path / "old.key")
    for attempt in range(40):
        new = tmp_path / f"{attempt}.key"
        words = [COFIT, "key", "rotate", tmp_path / "old.key", new]
        with subprocess.Popen(words, stdout=subprocess.DEVNULL) as process:
            while not new.exists() and process.poll() is None:
                pass
            process.kill()
        cofit("key", "show", new)
        assert new.stat().st_mode & 0o077 == 0


def test_a_charter_that_was_edited_by_hand_is_refused_with_a_remedy(tmp_path):
    data = synth(tmp_path / "data", sites=3, people=900, variants=100)
    with Cluster(data, tmp_path / "state", NO_ADMISSION, workers=1, coordinators=2) as cluster:
        before, file = cluster.scan("--pheno", "height"), cluster.state / "charter.toml"
        cluster.down()
        original, edited = file.read_text(), tmp_path / "edited.toml"
        edited.write_text(original.replace("min_carriers = 20", "min_carriers = 30"))
        shutil.copy(edited, file)
        refused = cluster.run("local", "up", data, "--state", cluster.state, check=False)
        assert "cofit charter amend" in refused.stderr

        file.write_text(original)
        assert charter("amend", file, "--from", edited)["needs_freeze"]
        cluster.up()
        cluster.run("verify", before)
        scan = Scan("height", [], min_carriers=30)
        compare(Data(data), scan, cluster.scan("--pheno", "height")).require()


def test_a_site_with_variants_of_its_own_joins_a_stopped_cluster(tmp_path):
    data = synth(tmp_path / "data", sites=3, people=900, variants=100)
    other = synth(tmp_path / "other", sites=3, people=900, variants=150)
    (data / "variants.tsv").unlink(missing_ok=True)
    with Cluster(data, tmp_path / "state", workers=1) as cluster:
        before = cluster.scan("--pheno", "height")
        cluster.down()
        (other / "sites/site01").rename(data / "sites/late")
        cluster.up()
        cluster.run("verify", before)
        # The same people but for one site: comparing the two scans could expose that site.
        held = cluster.submit("--pheno", "disease")
        assert "pair check" in cluster.wait(held, check=False).stderr
        cluster.as_approver("scan", "approve", held, "--reason", "a site has joined")
        cluster.wait(held)
        after = cluster.results(held)
        assert len(rows(after)) > len(rows(before)) and "late," in after.read_text()


def test_a_revocation_through_a_link_reaches_the_coordinator(tmp_path):
    data = synth(tmp_path / "data", sites=3, people=900, variants=30)
    with Cluster(data, tmp_path / "state", NO_ADMISSION, workers=1) as cluster:
        file, link = cluster.state / "charter.toml", tmp_path / "link.toml"
        ben = new_analyst(cluster, "ben", file)
        until(lambda: is_accepted(ben), "the new analyst to be accepted")
        link.symlink_to(file)
        file.chmod(0o660)
        charter("revoke", link, cofit("key", "show", settings_of(ben)["key"]).stdout.strip())
        assert link.is_symlink() and file.stat().st_mode & 0o777 == 0o660
        assert "fail" not in doctor(cluster.config(COORDINATOR))["charter"]
        assert not is_accepted(ben)
