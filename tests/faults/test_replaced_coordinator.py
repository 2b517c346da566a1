"""A coordinator that has been replaced does not deny what its successor has published."""

import json
import re
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest
from e2e.cluster import COFIT, cofit, synth, until
from e2e.settings import amend
from operating.test_charter import is_accepted, new_analyst

from .rig import Rig
from .test_rollbacks import DISEASE, HEIGHT, HUB


def replace_the_coordinator(rig, undo, **changes):
    """Returns the callers who reach the new machine, of whom the analyst is `None`."""
    cluster, network = rig.cluster, rig.network
    moved, serve = {*rig.sites, None}, network._serve

    def serve_the_moved_elsewhere(name, near, address):
        caller = network._caller(near[1].get_extra_info("peername")[1])
        return serve(name, near, ("127.0.0.3", address[1]) if caller in moved else address)

    network._serve = serve_the_moved_elsewhere
    settings = cluster.config(HUB).read_text().replace("127.0.0.2", "127.0.0.3")
    config = cluster.config("replacement")
    config.write_text(re.sub(r"(?m)^(web|metrics).*\n", "", settings))
    amend(config, ledger=str(cluster.state / "new-ledger"), **changes)
    undo.callback(subprocess.Popen([COFIT, "coordinator", "--config", config]).kill)
    for site in rig.sites:
        network.reset(site)
    return moved


def test_a_replaced_sole_coordinator_does_not_deny_a_published_scan(tmp_path):
    data = synth(tmp_path / "data", sites=3, people=1500, variants=100)
    with Rig(data, tmp_path / "rig", old_disks=False) as rig, ExitStack() as undo:
        cluster = rig.cluster
        cluster.wait(cluster.submit(*DISEASE, "--name", "earlier"))
        rows = cluster.results("earlier").read_bytes()
        moved = replace_the_coordinator(rig, undo)
        cluster.wait(scan := cluster.submit(*HEIGHT, "--name", "later"))
        # Another analyst, who remembers no position, still reaches the old machine.
        moved.remove(None)
        for position in cluster.state.glob("*.position"):
            position.unlink()
        commands = [("status", scan), ("status", "later"), ("cancel", scan), ("list",)]
        with ThreadPoolExecutor(len(commands)) as pool:
            answers = list(pool.map(lambda it: cluster.run("scan", *it, check=False), commands))
        for answer in answers:
            assert answer.returncode and "waiting for the sites to confirm" in answer.stderr
        assert "earlier" in answers[-1].stdout
        assert cluster.results("earlier").read_bytes() == rows
        # Each try at a confirmed list can take seconds, so several names share one.
        assert cluster.run("scan", "wait", *["earlier"] * 3).stderr.count("a newer scan") == 1
        (bare := tmp_path / "bare.tsv").write_bytes(rows)
        cluster.run("verify", bare)


def test_a_replaced_sole_coordinator_does_not_show_a_finished_scan_as_waiting(tmp_path):
    data = synth(tmp_path / "data", sites=3, people=1500, variants=100)
    with Rig(data, tmp_path / "rig", old_disks=False) as rig, ExitStack() as undo:
        cluster = rig.cluster
        cluster.kill("site01-worker-1")
        scan = cluster.submit("--pheno", "height", "--name", "height")
        assert not cluster.scan_status(scan)["unconfirmed"]
        moved = replace_the_coordinator(rig, undo)
        cluster.start("site01-worker-1")
        cluster.wait(scan)
        moved.remove(None)
        for position in cluster.state.glob("*.position"):
            position.unlink()
        answer = cluster.run("scan", "status", scan, check=False)
        assert answer.returncode and "may be out of date" in answer.stderr, answer.stdout
        answer = cluster.run("scan", "status", "height", "--json", check=False)
        status = json.loads(answer.stdout)
        assert answer.returncode and status["unconfirmed"] and "site01" in status["reason"]
        assert "a newer scan may have the same name" in answer.stderr
        export = cluster.run("scan", "results", scan, "--out", tmp_path / "rows.tsv")
        assert "may be out of date" in export.stderr
        cluster.run("verify", tmp_path / "rows.tsv")
        words = [COFIT, "scan", "wait", scan, "--profile", cluster.profile]
        waiting = undo.enter_context(subprocess.Popen(words, stderr=subprocess.PIPE, text=True))
        undo.callback(waiting.kill)
        assert any("may be out of date" in line for line in waiting.stderr)


def revoked_at_the_replacement(rig, undo, is_reachable=True, follows_outage=False):
    """Returns a function that says whether the old machine refuses the revoked analyst an export."""
    cluster, network = rig.cluster, rig.network
    ben = new_analyst(cluster, "ben", cluster.state / "charter.toml")
    until(lambda: is_accepted(ben), "ben to be accepted")
    cluster.wait(scan := cluster.submit(*HEIGHT, "--name", "earlier"))
    callers, old = network._gateways, cluster.node(name=HUB)["pid"]
    network._gateways = lambda: callers() | {HUB: old}
    if follows_outage:
        with rig.dead(*rig.named("gateway")):
            until(lambda: network._writers[HUB], "the old machine to dial its own address")
        until(lambda: is_accepted(ben), "the sites to return")
    charter = shutil.copy(cluster.state / "charter.toml", cluster.state / "new-charter.toml")
    moved = replace_the_coordinator(rig, undo, charter=str(charter))
    moved.update([HUB] if is_reachable else [])
    cluster.wait(scan)
    cofit(
        "charter", "revoke", charter, cofit("key", "show", cluster.state / "ben.key").stdout.strip()
    )
    until(lambda: not is_accepted(ben), "the revocation")
    moved.remove(None)

    def is_refused():
        for position in cluster.state.glob("*.position"):
            position.unlink()
        words = "scan", "results", scan, "--out", rig.folder / "ben.tsv", "--profile", ben
        return cofit(*words, check=False).returncode != 0

    return is_refused


@pytest.mark.parametrize("follows_outage", [False, True])
def test_a_replaced_coordinator_hears_of_a_revocation_from_its_replacement(
    tmp_path, follows_outage
):
    data = synth(tmp_path / "data", sites=3, people=1500, variants=100)
    with Rig(data, tmp_path / "rig", old_disks=False) as rig, ExitStack() as undo:
        is_refused = revoked_at_the_replacement(rig, undo, follows_outage=follows_outage)
        until(is_refused, "the old machine to refuse ben")
        rig.cluster.results("earlier")
