"""Rotated keys keep what they signed, and revoked ones are rejected."""

import json
import shutil
import signal
import subprocess
from contextlib import contextmanager
from pathlib import Path

import pytest
from e2e.cluster import COFIT, NO_ADMISSION, Cluster, cofit, synth, until
from e2e.ports import free_port
from e2e.same_fit import assert_same_fit
from e2e.settings import amend, settings_of
from oracle import Data, Scan, compare

from .support import doctor, names, restart

GATEWAY, WORKER, COORDINATOR = "site02-gateway", "site02-worker-1", "coordinator-1"


@contextmanager
def consortium(tmp_path, rules=NO_ADMISSION, people=900, variants=100):
    synth(tmp_path / "data", sites=3, people=people, variants=variants)
    with Cluster(tmp_path / "data", tmp_path / "state", rules, workers=1) as cluster:
        yield cluster


def charter(cluster, verb, *words):
    return json.loads(
        cofit("charter", verb, cluster.state / "charter.toml", *words, "--json").stdout
    )


def replace_key(cluster, config, role, name, how="rotate"):
    """Returns a copy of the settings that has the old key, and what the charter command said."""
    old, new = Path(settings_of(config)["key"]), cluster.state / f"{name}-next.key"
    public = cofit("key", how, *[old] * (how == "rotate"), new).stdout.strip()
    stale = Path(shutil.copy(config, cluster.state / f"{name}-stale.toml"))
    amend(config, key=new)
    if role == "site":
        amend(cluster.config(WORKER), gateway_key=public)
    return stale, charter(cluster, "rotate", f"--{role}", f"{name},{public}")


def public_key(config):
    return cofit("key", "show", settings_of(config)["key"]).stdout.strip()


def restart_all(cluster):
    restart(cluster, *names(cluster, "coordinator", "gateway"), WORKER)


def test_a_scan_goes_on_across_a_rotation_of_every_role(tmp_path):
    with consortium(tmp_path, variants=30000) as cluster:
        cluster.signal(WORKER, signal.SIGSTOP)
        scan_id = cluster.submit("--pheno", "disease", "--covar", "age")
        cluster.hold_midway(scan_id, WORKER)
        early = cluster.results(scan_id, tmp_path / "early.tsv")

        for config, role, name in [
            (cluster.config(GATEWAY), "site", "site02"),
            (cluster.config(COORDINATOR), "coordinator", COORDINATOR),
            (cluster.profile, "analyst", "analyst"),
        ]:
            assert not replace_key(cluster, config, role, name)[1]["needs_freeze"]
        restart_all(cluster)

        cluster.wait(scan_id)
        results = cluster.results(scan_id)
        cluster.run("verify", early)
        assert set(early.read_text().splitlines()) < set(results.read_text().splitlines())
        compare(Data(cluster.data), Scan("disease", ["age"]), results, sample=300).require()


@pytest.mark.parametrize("how", ["rotate", "new"])
def test_a_sites_new_key_does_not_wipe_the_history_of_scans(tmp_path, how):
    rules = {"policy": "standard"}
    with consortium(tmp_path, rules, people=3000) as cluster:
        # Two traits that each lack a third of the people, and differ from each other by one.
        for table in cluster.data.glob("sites/*/phenotypes.tsv"):
            header, *lines = table.read_text().splitlines()
            value = lambda row: "NA" if row % 3 == 0 else row % 7
            twin = lambda row: "NA" if row == 1 and "site02" in str(table) else value(row)
            lines = [f"{line}\t{value(row)}\t{twin(row)}" for row, line in enumerate(lines)]
            table.write_text("\n".join([f"{header}\tfirst\ttwin", *lines, ""]))
        before = cluster.scan("--pheno", "first")

        replace_key(cluster, cluster.config(GATEWAY), "site", "site02", how)
        restart_all(cluster)
        cluster.run("verify", before)
        if how == "new":
            stale = cluster.submit("--pheno", "first", "--site-timeout", "2s")
            stopped = cluster.wait(stale, check=False)
            assert "cofit freeze" in stopped.stderr
            # The site can no longer show that its genotypes and columns are unchanged.
            cluster.as_approver("freeze", "--variants", cluster.state / "variants.tsv")
            cluster.as_approver("history", "rebuild")

        again = cluster.scan("--pheno", "first").read_text()
        assert_same_fit(again, before.read_text())
        # Only a site that has lost its secret rounds afresh.
        assert how == "new" or again == before.read_text()
        twin = cluster.submit("--pheno", "twin")
        cluster.wait(twin, check=False)
        status = cluster.scan_status(twin)
        assert status["state"] == "held" and "pair check" in status["reason"]


def test_a_sites_old_key_is_rejected_everywhere(tmp_path):
    with consortium(tmp_path) as cluster:
        before = cluster.scan("--pheno", "height")
        old_charter = shutil.copy(cluster.state / "charter.toml", tmp_path / "old.toml")
        stale, _ = replace_key(cluster, cluster.config(GATEWAY), "site", "site02")
        restart_all(cluster)

        until(lambda: doctor(stale)["coordinator"].startswith("fail"), "the old key to retire")
        thief = [COFIT, "gateway", "--config", amended(stale, charter=old_charter)]
        with subprocess.Popen(thief, stderr=subprocess.DEVNULL) as process:
            try:
                until(lambda: "no link with" in cluster.log(COORDINATOR), "it to be turned away")
                assert doctor(stale)["coordinator"].startswith("fail")
                cluster.scan("--pheno", "height")
            finally:
                process.kill()

        # Once it is revoked, no scan can use the freeze that it signed. Published results last.
        assert charter(cluster, "revoke", public_key(stale))["needs_freeze"]
        restart_all(cluster)
        amend(stale, charter=cluster.state / "charter.toml")
        assert "no site's key" in cofit("gateway", "--config", stale, check=False).stderr
        unfrozen = cluster.run("scan", "submit", "--pheno", "height", check=False)
        assert "cofit freeze" in unfrozen.stderr
        cluster.run("verify", before)


def amended(stale, **settings):
    """A second gateway needs a port and directories of its own."""
    places = {name: stale.parent / f"thief-{name}" for name in ("state_dir", "history_dir")}
    amend(stale, listen=f"127.0.0.1:{free_port()}", **places, **settings)
    return stale


def test_a_revoked_analyst_is_rejected_everywhere_and_their_scans_stop(tmp_path):
    with consortium(tmp_path) as cluster:
        before = cluster.scan("--pheno", "height")
        old_charter = shutil.copy(cluster.state / "charter.toml", tmp_path / "old.toml")
        cluster.kill(WORKER)
        waiting = cluster.submit("--pheno", "disease")
        stale, _ = replace_key(cluster, cluster.profile, "analyst", "analyst", "new")
        charter(cluster, "revoke", public_key(stale))
        restart(cluster, *names(cluster, "coordinator", "gateway"))
        cluster.start(WORKER)

        assert "not signed by an analyst" in cluster.wait(waiting, check=False).stderr
        assert cluster.scan_status(waiting)["published"] == 0
        cluster.run("verify", before)
        amend(stale, charter=old_charter)
        for words in [("list",), ("submit", "--pheno", "height"), ("resume", waiting)]:
            done = cofit("scan", *words, "--profile", stale, check=False)
            assert done.returncode != 0 and "key" in done.stderr


@pytest.mark.parametrize("is_revoked", [False, True])
def test_an_old_ledger_is_refilled_with_what_a_replaced_key_had_signed(tmp_path, is_revoked):
    with consortium(tmp_path) as cluster:
        ledger = cluster.state / "ledger"
        cofit("ledger", "backup", tmp_path / "old", "--ledger", ledger)
        cluster.wait(scan := cluster.submit("--pheno", "height"))
        rows = cluster.results(scan).read_bytes()
        cluster.kill(COORDINATOR)
        stale, _ = replace_key(cluster, cluster.config(COORDINATOR), "coordinator", COORDINATOR)
        if is_revoked:
            charter(cluster, "revoke", public_key(stale))
        amend(cluster.config(COORDINATOR), ledger=tmp_path / "old")
        restart(cluster, *names(cluster, "gateway"))
        cluster.start(COORDINATOR)
        assert cluster.results(scan).read_bytes() == rows


def test_a_member_is_shown_what_a_new_charter_changes(tmp_path):
    key = lambda name: cofit("key", "new", tmp_path / name).stdout.strip()
    old, new, site, ada = tmp_path / "old.toml", tmp_path / "new.toml", key("a"), key("ada")
    members = ["--site", f"a,{site},9", "--site", f"b,{key('b')},9", "--site", f"c,{key('c')},9"]
    members += ["--analyst", f"ada,{ada}", "--coordinator", f"hub,{key('hub')},hub:7400"]
    cofit("charter", "init", "--policy", "strict", "--name", "x", "--out", old, *members)
    new.write_text(old.read_text().replace("min_carriers = 1000", "min_carriers = 9"))
    cofit("charter", "add", new, "--analyst", f"eve,{key('eve')}")
    shown = cofit("charter", "check", new, "--against", old).stdout
    for line in (
        "- rule min_carriers = 1000",
        "+ rule min_carriers = 9",
        "+ analyst eve",
        "freeze`",
    ):
        assert line in shown

    kept = new.read_text()
    assert "charter rotate --site a" in cofit("charter", "revoke", new, site, check=False).stderr
    assert "key" in cofit("charter", "rotate", new, "--site", f"b,{ada}", check=False).stderr
    assert new.read_text() == kept
