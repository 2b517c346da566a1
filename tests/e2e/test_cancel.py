"""A confirmed cancel stands until the scan's owner or an approver resumes it."""

import json
import re
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack

import pytest
from faults.rig import repeating
from faults.test_export_files import mounted

from .cluster import NO_ADMISSION, Cluster, Failed, audit_files, cofit, paused, synth, until
from .settings import amend

WORKER, GATEWAY, COORDINATOR = "site01-worker-1", "site02-gateway", "coordinator-1"


@pytest.fixture
def cluster(tmp_path):
    data = synth(tmp_path / "data", sites=3, people=900, variants=100)
    with Cluster(data, tmp_path / "state", NO_ADMISSION, workers=1) as cluster:
        yield cluster


def is_known(cluster, profile):
    return cluster.run("scan", "list", "--profile", profile, check=False).returncode == 0


def add_analyst(cluster, charter, name, *words):
    """Returns the profile of a new analyst of `charter`."""
    key, profile = cluster.state / f"{name}.key", cluster.state / f"{name}.toml"
    public = cofit("key", "new", key).stdout.strip()
    cofit("charter", "add", charter, "--analyst", f"{name},{public}", *words)
    profile.write_text(f'charter = "{charter}"\nkey = "{key}"\n')
    until(lambda: is_known(cluster, profile), "the coordinator to read the charter")
    return profile


def sites_that_logged(cluster, line):
    def has_logged(node):
        logs = audit_files(cluster.state / node["state_dir"])
        return any(line in log.read_text() for log in logs)

    return sum(map(has_logged, cluster.nodes(role="gateway")))


def sites_with_a_note(cluster):
    """Counts the sites that have a cancel or a resume on disk, if only one scan has had any."""
    notes = cluster.state.glob("archive/*/accepted/*")
    return sum(bool(re.fullmatch("[0-9a-f]{64}", note.name)) for note in notes)


def give_own_charter(cluster, name, **settings):
    """Restarts a node on a copy of the charter, and returns that copy."""
    own = shutil.copy(cluster.state / "charter.toml", cluster.state / f"{name}-charter.toml")
    amend(cluster.config(name), charter=own, **settings)
    cluster.kill(name)
    cluster.start(name)
    return own


def rotate_ahead_of_a_site(cluster, profile):
    """Rotates ben's key. Returns a function by which the site of `GATEWAY` accepts that."""
    give_own_charter(cluster, GATEWAY, accept_approved_amendments=False)
    key, successor = cluster.state / "ben.key", cluster.state / "ben-2.key"
    rotation = cofit("key", "rotate", key, successor).stdout.strip()
    cofit("charter", "rotate", cluster.state / "charter.toml", "--analyst", f"ben,{rotation}")
    successor.replace(key)
    until(lambda: is_known(cluster, profile), "the coordinator to read the charter")

    def accept():
        checked = cofit("charter", "check", cluster.state / "charter.toml", "--json")
        wanted = json.loads(checked.stdout)["fingerprint"]
        words = ("charter", "accept", "--gateway", cluster.config(GATEWAY))
        until(lambda: wanted in cofit(*words, check=False).stdout, "the proposal to arrive")
        cofit(*words, "--fingerprint", wanted)

    return accept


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
    own = give_own_charter(cluster, COORDINATOR)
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
    until(lambda: sites_with_a_note(cluster) == 3, "every site to note the cancel")
    cluster.kill(GATEWAY)
    cluster.run("scan", "resume", scan_id)
    until(lambda: cluster.scan_status(scan_id)["waiting_for"] == "site02", "the scan to wait")
    cluster.start(GATEWAY)
    cluster.wait(scan_id)
    line = f"scan {scan_id} was resumed by analyst"
    until(lambda: sites_that_logged(cluster, line) == 3, "every site to log the resume")


def test_a_cancel_under_a_new_key_reaches_a_site_once_it_accepts_that_key(cluster):
    ben = add_analyst(cluster, cluster.state / "charter.toml", "ben")
    cluster.kill(WORKER)
    scan_id = cluster.submit("--pheno", "height", "--site-timeout", "1h", "--profile", ben)
    accept = rotate_ahead_of_a_site(cluster, ben)
    cluster.run("scan", "cancel", scan_id, "--profile", ben)
    accept()
    until(lambda: sites_with_a_note(cluster) == 3, "every site to note the cancel")


def test_a_resume_under_a_new_key_says_that_a_site_has_yet_to_accept_that_key(cluster):
    ben = add_analyst(cluster, cluster.state / "charter.toml", "ben")
    cluster.kill(WORKER)
    scan_id = cluster.submit("--pheno", "height", "--site-timeout", "1h", "--profile", ben)
    cluster.run("scan", "cancel", scan_id, "--profile", ben)
    until(lambda: sites_with_a_note(cluster) == 3, "every site to note the cancel")
    cluster.start(WORKER)
    accept = rotate_ahead_of_a_site(cluster, ben)
    cluster.run("scan", "resume", scan_id, "--profile", ben)

    def reason():
        return cluster.scan_status(scan_id)["reason"] or ""

    until(lambda: "was cancelled" in reason() and "cofit charter accept" in reason(), "the remedy")
    accept()
    cluster.wait(scan_id)


def test_no_row_is_published_after_a_confirmed_cancel(tmp_path):
    """The witnesses stop just after a commit. A slow machine can only miss that moment."""
    data = synth(tmp_path / "data", sites=3, people=900, variants=30_000)
    with (
        Cluster(data, tmp_path / "state", NO_ADMISSION, workers=1) as cluster,
        ThreadPoolExecutor(1) as background,
    ):
        gateways = [node["pid"] for node in cluster.nodes(role="gateway")]
        scan_id = cluster.submit("--pheno", "disease", "--site-timeout", "1h")

        def cancel():
            done = cluster.run("scan", "cancel", scan_id, check=False)
            assert done.returncode == 0 or "witnessed" in done.stderr, done.stderr
            return cluster.scan_status(scan_id)["published"] if done.returncode == 0 else cancel()

        until(lambda: cluster._batches_in_ledger(scan_id), "a commit", interval_s=0)
        with ExitStack() as pauses:
            for pid in gateways:
                pauses.enter_context(paused(pid))
            cancelling = background.submit(cancel)
            wait([cancelling], timeout=5)
        published = cancelling.result()
        # Once a later scan has ended, all that was committed before it has been witnessed.
        cluster.wait(cluster.submit("--pheno", "height", "--chr", "22"))
        assert cluster.scan_status(scan_id)["published"] == published


def test_a_resume_counts_although_a_site_cannot_note_it(cluster):
    (history := cluster.state / "archive/site02").mkdir(parents=True, exist_ok=True)
    with mounted(history / "accepted", "-t", "tmpfs", "tmpfs") as notes:
        with paused(cluster.node(name=WORKER)["pid"]):
            scan = cluster.submit("--pheno", "height", "--site-timeout", "1m")
            cluster.run("scan", "cancel", scan)
            until(lambda: sites_with_a_note(cluster) == 3, "the sites to note the cancel")
            remount = ["mount", "-o", "remount,ro", notes]
            until(lambda: subprocess.run(remount).returncode == 0, "the notes to be read-only")
            cluster.run("scan", "resume", scan)
        assert cluster.outcome(scan)["state"] == "complete"


def test_a_scan_resumes_although_a_bit_has_flipped_in_a_sites_note(cluster):
    scan_id = cancel_waiting_scan(cluster)
    until(lambda: sites_with_a_note(cluster) == 3, "every site to note the cancel")
    cluster.kill(GATEWAY)
    (path,) = cluster.state.glob(f"archive/site02/accepted/{scan_id}*")
    note = bytearray(path.read_bytes())
    note[note.index(scan_id.encode()) + len(scan_id)] ^= 0x40  # This raises the cancel's number.
    path.write_bytes(note)
    cluster.start(GATEWAY)
    cluster.run("scan", "resume", scan_id)
    cluster.wait(scan_id)
