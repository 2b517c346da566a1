"""A fault of a disk that passes, or leaves a request in doubt, is not given as a final answer."""

import itertools
import json
import os
import re
import shutil
import signal
import sqlite3
import struct
import subprocess
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import pytest
from e2e.cluster import COFIT, NO_ADMISSION, Cluster, cofit, processes_under, synth, until
from e2e.settings import amend
from e2e.test_models import write_predictions
from e2e.test_polygenic import before_any_batch, planned
from known_issues.study import Study, write_records

from .failing_disk import FailingDisk
from .rig import signal_all
from .stages import LINEAR
from .test_ledger_damage import (
    COORDINATOR,
    flip_hash,
    ledger,
    stop_coordinator,
    tables,
)

GATEWAY, HEIGHT = "site02-gateway", ("--pheno", "height")


@pytest.fixture
def small_data(tmp_path):
    return synth(tmp_path / "data", sites=3, people=1500, variants=200)


@pytest.fixture
def disk(tmp_path):
    return FailingDisk(tmp_path)


@contextmanager
def nearly_full(rig, free_pages):
    """Leaves so much room. A reader, such as a backup, keeps the ledger from freeing any of its own."""
    filler = rig.disk("ledger") / "filler"
    reader = sqlite3.connect(f"file:{filler.parent}/ledger.sqlite?mode=ro", uri=True, timeout=60)
    reader.executescript("BEGIN; SELECT count(*) FROM entries")
    with suppress(OSError), open(filler, "ab", buffering=0) as file:
        while file.write(bytes(1 << 20)):
            pass
    os.truncate(filler, filler.stat().st_size - 4096 * free_pages)
    try:
        yield
    finally:
        filler.unlink()
        reader.close()


@contextmanager
def waiting(cluster, scan):
    command = [COFIT, "scan", "wait", scan, "--json", "--profile", cluster.profile]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as wait:
        try:
            yield wait
        finally:
            wait.kill()


def assert_completes(wait):
    status = json.loads(wait.communicate(timeout=300)[0])
    assert status.get("state") == "complete", status


def test_a_submission_that_is_rejected_on_a_full_disk_does_not_run(new_rig):
    rig = new_rig(small_disks=["ledger"], old_disks=False)
    cluster, rejected = rig.cluster, []
    cluster.kill(rig.named("gateway", "site05")[0])
    for free_pages in itertools.count(2, 2):
        with nearly_full(rig, free_pages):
            done = cluster.run("scan", "submit", *LINEAR, "--name", free_pages, check=False)
        if done.returncode == 0:
            break
        assert "disk is full" in done.stderr
        rejected += [] if "--request-key" in done.stderr else [str(free_pages)]
    scans = json.loads(cluster.run("scan", "list", "--json").stdout)["scans"]
    assert rejected and not {scan["name"] for scan in scans} & set(rejected)


def test_a_rejected_retry_does_not_deny_the_first_try(small_data, disk, tmp_path):
    with Cluster(small_data, tmp_path / "state", NO_ADMISSION) as cluster:
        disk.restart(cluster, COORDINATOR)
        folder = cluster.state / "ledger"
        command = [COFIT, "scan", "submit", *HEIGHT, "--name", "in-doubt"]
        command += ["--no-site-intercepts", "--profile", cluster.profile]
        with disk.fault("hang", "in-doubt"):
            submit = subprocess.Popen(command, stderr=subprocess.PIPE, text=True)
            until(disk.calls, "the request to be written")
            cluster.kill(COORDINATOR)
            signal_all(processes_under(folder), signal.SIGKILL)
        stop_coordinator(cluster)
        with tables(folder) as db:
            flip_hash(db, db.execute("SELECT max(sequence) FROM entries").fetchone()[0])
        # Without the sites' copies that damage cannot heal, so the retry is rejected.
        for gateway in cluster.nodes(role="gateway"):
            cluster.kill(gateway["name"])
            shutil.rmtree(Path(gateway["history_dir"], "ledger"))
            cluster.start(gateway["name"])
        cluster.start(COORDINATOR)
        error = submit.communicate(timeout=300)[1]
        assert "cannot be trusted" in error and "--request-key" in error


def test_the_status_shows_a_cancel_that_is_in_the_ledger_of_a_full_disk(new_rig):
    rig = new_rig(small_disks=["ledger"], old_disks=False)
    cluster = rig.cluster
    cluster.kill(rig.named("worker", "site05")[0])
    scan = cluster.submit(*LINEAR)
    until(lambda: f"running scan={scan}" in cluster.log(COORDINATOR), "the scan's lease")
    for free_pages in itertools.count(2, 2):
        with nearly_full(rig, free_pages):
            done = cluster.run("scan", "cancel", scan, check=False)
            if done.returncode == 0 or "is in the ledger" in done.stderr:
                assert cluster.scan_status(scan)["state"] == "cancelled"
                return


def test_a_cancel_on_a_full_disk_waits_until_the_sites_have_stored_it(new_rig):
    rig = new_rig(small_disks=["ledger"], old_disks=False)
    cluster = rig.cluster
    cluster.kill(rig.named("worker", "site05")[0])
    scan = cluster.submit(*LINEAR)
    until(lambda: f"running scan={scan}" in cluster.log(COORDINATOR), "the scan's lease")
    words = [COFIT, "scan", "cancel", scan, "--profile", cluster.profile]
    with ExitStack() as absence, ExitStack() as lack:
        absence.enter_context(rig.paused(*rig.named("gateway")))
        # With the least room that takes the cancel, none is left to revoke the scan's lease.
        for free_pages in itertools.count(1):
            lack.enter_context(nearly_full(rig, free_pages))
            cancel = lack.enter_context(subprocess.Popen(words, stderr=subprocess.PIPE, text=True))
            lack.callback(cancel.kill)
            if "the request is" in (said := cancel.stderr.readline()):
                break
            lack.close()
        assert "once half of the sites have stored it" in said
        absence.close()
        said = cancel.stderr.read()
        assert cancel.wait() == 0 or "is in the ledger" in said, said
        assert cluster.scan_status(scan)["state"] == "cancelled"


@pytest.mark.parametrize("call", ["read", "stat"])
def test_a_wait_outlasts_errors_of_the_ledgers_disk(small_data, disk, tmp_path, call):
    with Cluster(small_data, tmp_path / "state", NO_ADMISSION) as cluster:
        disk.restart(cluster, COORDINATOR)
        cluster.wait(earlier := cluster.submit(*HEIGHT))
        rows = cluster.results(earlier).read_bytes()
        cluster.kill(GATEWAY)
        with waiting(cluster, scan := cluster.submit(*HEIGHT)) as wait:
            cluster.scan_status(scan)
            with disk.fault(call, "ledger.sqlite"):
                until(lambda: disk.calls() > 20 or wait.poll(), "failed calls")
            cluster.start(GATEWAY)
            assert_completes(wait)
        assert cluster.results(earlier).read_bytes() == cluster.results(scan).read_bytes() == rows
        # A failed read may be a bad sector, so that database may be set aside and refilled.
        assert call == "read" or "cannot be trusted" not in cluster.log(COORDINATOR)


def test_a_check_does_not_call_one_failed_read_damage(small_data, disk, tmp_path):
    with Cluster(small_data, tmp_path / "state", NO_ADMISSION) as cluster:
        cluster.wait(cluster.submit(*HEIGHT))
    for call in ("read", "stat"):
        for number in itertools.count():
            with disk.fault(call, "ledger.sqlite", number, number):
                done = ledger(cluster.state / "ledger", "check", check=False, env=disk.env)
            assert done.returncode == 0 or re.search("I.O error|Input.output error", done.stderr)
            if disk.calls() <= number:
                break
        assert number > 0


@pytest.mark.parametrize("call", ["read", "stat"])
def test_a_scan_waits_while_its_offsets_cannot_be_read(small_data, disk, tmp_path, call):
    for site in (small_data / "sites").iterdir():
        write_predictions(site, "step1")
    with Cluster(small_data, tmp_path / "state") as cluster:
        disk.restart(cluster, GATEWAY)
        with disk.fault(call, "step1_"):
            scan = cluster.submit(*HEIGHT, "--offsets", "step1")
            until(lambda: "os error 5" in (cluster.scan_status(scan)["reason"] or ""), "the cause")
            assert cluster.scan_status(scan)["state"] == "queued"
        cluster.wait(scan)


def test_no_single_failed_read_of_offsets_ends_or_holds_a_scan(small_data, disk, tmp_path):
    for site in (small_data / "sites").iterdir():
        write_predictions(site, "step1")
    with Cluster(small_data, tmp_path / "state") as cluster:
        disk.restart(cluster, GATEWAY)
        rows = lambda: cluster.scan(*HEIGHT, "--offsets", "step1").read_text()
        expected = rows()
        for number in itertools.count():
            with disk.fault("stat", "step1_2.loco", number, number):
                assert rows() == expected
            if disk.calls() <= number:
                break


def test_a_resumed_scan_waits_while_its_offsets_cannot_be_read(small_data, disk, tmp_path):
    for site in (small_data / "sites").iterdir():
        write_predictions(site, "step1")
    with Cluster(small_data, tmp_path / "state") as cluster:
        expected = cluster.scan(*HEIGHT, "--offsets", "step1").read_text()
        with before_any_batch(cluster):
            planned(cluster, scan := cluster.submit(*HEIGHT, "--offsets", "step1"))
            cluster.run("scan", "cancel", scan)
        kept = Path(cluster.node(name=GATEWAY)["state_dir"], "columns")
        until(lambda: not any(kept.glob(f"{scan}*")), "the columns' deletion")
        disk.restart(cluster, GATEWAY)
        with disk.fault("read", "step1_"):
            cluster.run("scan", "resume", scan)
            until(lambda: "offsets" in (cluster.scan_status(scan)["reason"] or ""), "the cause")
            status = cluster.scan_status(scan)
            assert status["state"] != "failed" and "os error 5" in status["reason"], status
        cluster.wait(scan)
        assert cluster.results(scan).read_text() == expected


def add_ids(bgen, ids):
    """Gives a BGEN file a block of sample ids."""
    old = bgen.read_bytes()
    block = b"".join(struct.pack("<H", len(id_)) + id_ for id_ in ids)
    block = struct.pack("<II", len(block) + 8, len(ids)) + block
    header = struct.pack("<I", 20 + len(block)) + old[4:23] + bytes([old[23] | 0x80])
    bgen.write_bytes(header + block + old[24:])


@pytest.mark.parametrize("call", ["read", "stat"])
def test_no_failed_read_lets_an_import_take_other_samples(disk, tmp_path, call):
    data = synth(tmp_path / "data", sites=3, people=300, variants=20, format="bgen")
    with Cluster(data, tmp_path / "state", NO_ADMISSION) as cluster:
        settings = cluster.config("site01-gateway")
    (samples,) = (data / "sites/site01").glob("*.sample")
    lines = samples.read_text().splitlines(keepends=True)
    add_ids(samples.with_suffix(".bgen"), [line.split()[1].encode() for line in lines[2:]])
    samples.write_text("".join(lines[:2] + lines[:1:-1]))
    for number in itertools.count():
        with disk.fault(call, "genotypes.", number, number):
            done = cofit("import", "--gateway", settings, env=disk.env, check=False)
        assert done.returncode, (number, done.stdout)
        if disk.calls() <= number:
            break
    assert "another order" in done.stderr


def test_no_burst_of_failed_stats_lets_an_import_keep_the_old_store(disk, tmp_path):
    data = synth(tmp_path / "data", sites=3, people=300, variants=20, format="pgen")
    with Cluster(data, tmp_path / "state", NO_ADMISSION) as cluster:
        settings = cluster.config("site01-gateway")
        store = Path(cluster.node(name="site01-gateway")["state_dir"]) / "store"
    old = shutil.copytree(store, tmp_path / "old")
    samples = data / "sites/site01/genotypes.psam"
    lines = samples.read_text().splitlines(keepends=True)
    samples.write_text("".join(lines[:-2] + lines[:-3:-1]))
    for last in range(40):
        for first in (0, max(0, last - 4)):
            shutil.rmtree(store)
            shutil.copytree(old, store)
            with disk.fault("stat", "genotypes.", first, last):
                done = cofit("import", "--gateway", settings, env=disk.env, check=False)
            assert done.returncode or "20 variants matched" in done.stdout, (first, last)


@pytest.mark.parametrize("pattern", ["batch*/calls/part.vcf.gz", "batch*/calls/*.vcf.gz"])
def test_no_failed_stat_hides_a_file_that_a_pattern_matches(disk, tmp_path, pattern):
    study = Study(tmp_path, sites=3)
    with Cluster(study.write(), tmp_path / "state", NO_ADMISSION) as cluster:
        settings = cluster.config("a-gateway")
    for batch, people in [("batch1", slice(100)), ("batch2", slice(100, None))]:
        records = {variant: calls[people] for variant, calls in study.calls().items()}
        write_records(tmp_path / batch / "calls/part.vcf.gz", study.ids()[people], records)
    amend(settings, files=[tmp_path / pattern])
    for number in itertools.count():
        amend(settings, store=tmp_path / f"store{number}")
        with disk.fault("stat", "batch2", number, number + 2):
            done = cofit("import", "--gateway", settings, env=disk.env, check=False)
        assert done.returncode or "300 samples" in done.stdout, (number, done.stdout)
        if disk.calls() <= number:
            break
    assert number > 0 and done.returncode == 0
