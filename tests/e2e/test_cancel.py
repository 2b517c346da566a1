"""A confirmed cancel stands until the scan's owner or an approver resumes it."""

import json
import shutil
from contextlib import ExitStack

import pytest
from faults.rig import repeating

from .cluster import NO_ADMISSION, Cluster, Failed, cofit, synth, until
from .settings import amend

WORKER, GATEWAY, COORDINATOR = "site01-worker-1", "site02-gateway", "coordinator-1"


@pytest.fixture
def cluster(tmp_path):
    data = synth(tmp_path / "data", sites=3, people=900, variants=100)
    with Cluster(data, tmp_path / "state", NO_ADMISSION, workers=1) as cluster:
        yield cluster


def add_analyst(cluster, charter, name, *words):
    """Returns the profile of a new analyst of `charter`."""
    key, profile = cluster.state / f"{name}.key", cluster.state / f"{name}.toml"
    public = cofit("key", "new", key).stdout.strip()
    cofit("charter", "add", charter, "--analyst", f"{name},{public}", *words)
    profile.write_text(f'charter = "{charter}"\nkey = "{key}"\n')

    def is_known():
        return cluster.run("scan", "list", "--profile", profile, check=False).returncode == 0

    until(is_known, "the coordinator to read the charter")
    return profile


def sites_that_logged(cluster, line):
    def has_logged(node):
        logs = (cluster.state / node["state_dir"] / "audit").glob("*.log")
        return any(line in log.read_text() for log in logs)

    return sum(map(has_logged, cluster.nodes(role="gateway")))


def cancel_waiting_scan(cluster):
    """Returns the id of a scan that was cancelled before it had any rows."""
    cluster.kill(WORKER)
    scan_id = cluster.submit("--pheno", "height", "--site-timeout", "1h")
    cluster.run("scan", "cancel", scan_id)
    cluster.start(WORKER)
    return scan_id


def test_a_scan_that_was_incomplete_stays_cancelled(cluster):
    ben = add_analyst(cluster, cluster.state / "charter.toml", "ben")
    cluster.kill(WORKER)
    scan_id = cluster.submit("--pheno", "height", "--site-timeout", "1s")
    assert cluster.outcome(scan_id)["state"] == "incomplete"
    shown = json.loads(cluster.run("scan", "cancel", scan_id, "--json").stdout)
    assert shown["state"] == "cancelled"
    with pytest.raises(Failed, match="belongs to analyst"):
        cluster.run("scan", "resume", scan_id, "--profile", ben)
    cluster.kill(COORDINATOR)
    cluster.start(COORDINATOR)
    assert cluster.scan_status(scan_id)["state"] == "cancelled"


def test_another_analysts_resume_does_not_undo_a_cancel(cluster):
    ben = add_analyst(cluster, cluster.state / "charter.toml", "ben")
    cluster.kill(WORKER)
    for _ in range(20):
        scan_id = cluster.submit("--pheno", "height", "--site-timeout", "1h")
        words = ("scan", "resume", scan_id, "--profile", ben)
        with ExitStack() as loops:
            for _ in range(4):
                loops.enter_context(repeating(lambda: cluster.run(*words, check=False)))
            cluster.run("scan", "cancel", scan_id)
        assert cluster.scan_status(scan_id)["state"] == "cancelled"


def test_the_coordinators_operator_cannot_revive_a_cancelled_scan(cluster):
    own = shutil.copy(cluster.state / "charter.toml", cluster.state / "coordinator-charter.toml")
    amend(cluster.config(COORDINATOR), charter=own)
    cluster.kill(COORDINATOR)
    cluster.start(COORDINATOR)
    cluster.wait(cluster.submit("--pheno", "height"))
    scan_id = cancel_waiting_scan(cluster)
    stranger = add_analyst(cluster, own, "stranger", "--approver", "stranger")
    cluster.run("scan", "resume", scan_id, "--profile", stranger)

    def verdict():
        status = cluster.scan_status(scan_id)
        return (status["published"] or "was cancelled" in (status["reason"] or "")) and status

    assert until(verdict, "the sites to answer")["published"] == 0
    cluster.run("scan", "resume", scan_id)
    cluster.wait(scan_id)


def test_a_site_that_was_away_for_the_resume_takes_part_again(cluster):
    scan_id = cancel_waiting_scan(cluster)
    line = f"scan {scan_id} was cancelled by analyst"
    until(lambda: sites_that_logged(cluster, line) == 3, "every site to hear of the cancel")
    cluster.kill(GATEWAY)
    cluster.run("scan", "resume", scan_id)
    until(lambda: cluster.scan_status(scan_id)["waiting_for"] == "site02", "the scan to wait")
    cluster.start(GATEWAY)
    cluster.wait(scan_id)
    assert sites_that_logged(cluster, f"scan {scan_id} was resumed by analyst") == 3
