"""Whatever stops a coordinator while it replaces a damaged database, no published entry is forgotten."""

import os
import shutil
import signal
import sqlite3
import subprocess
from contextlib import closing, contextmanager, suppress

import pytest
from e2e.cluster import COFIT, processes_under, until
from operating.support import names

from .failing_disk import FailingDisk
from .test_ledger_damage import (
    COORDINATOR,
    PAGE,
    flip_hash,
    ledger,
    new_study,
    stop_coordinator,
    tables,
    wait_until_uploaded,
)
from .test_lost_end import (
    KINDS,
    keep_copies,
    length,
    lose_end,
    publish_all,
    put_back,
    scan_beyond_old_disks,
)


@contextmanager
def closed(cluster, name):
    """Closes a pause point, and gives a function that waits for some work to reach it."""
    (point := cluster.state / "pause-points" / name).mkdir(parents=True)
    yield lambda: until(point.with_suffix(".waiting").exists, f"the pause point {name}")
    shutil.rmtree(point)


def lose_only_unreadable_entries(study):
    """Returns the published end. The sites have every entry that the database can still show."""
    publish_all(study)
    keep_copies(study.cluster, study.folder / "disks")
    published = lose_end(study) + 1
    study.alter(f"UPDATE watermark SET witnessed = {published}")
    return published


def require_refusal(cluster, words):
    def answer():
        listed = cluster.run("scan", "list", check=False)
        return (listed.returncode == 0 or "remembers" in listed.stderr) and listed

    assert words in until(answer, "an answer").stderr, "the ledger is served without its end"


@pytest.mark.parametrize("kind", KINDS)
def test_a_kill_just_after_setting_a_database_aside_forgets_no_published_entry(tmp_path, kind):
    with new_study(tmp_path, kind) as study:
        cluster, published = study.cluster, lose_only_unreadable_entries(study)
        with closed(cluster, "set-aside") as wait:
            cluster.start(COORDINATOR)
            wait()
            stop_coordinator(cluster)
        cluster.start(COORDINATOR)
        require_refusal(cluster, f"remembers entry {published},")


@pytest.mark.parametrize("renames", range(5))
def test_nor_does_a_kill_between_the_renames_of_an_embedded_database(tmp_path, renames):
    with new_study(tmp_path, "embedded") as study:
        cluster, published = study.cluster, lose_only_unreadable_entries(study)
        with (disk := FailingDisk(tmp_path)).fault("rename", f"{study.url}/", renames, renames):
            disk.restart(cluster, COORDINATOR)
            until(lambda: disk.calls() > renames, "the rename", 60)
            cluster.kill(COORDINATOR)
            for helper in processes_under(study.url):
                with suppress(ProcessLookupError):
                    os.kill(helper, signal.SIGKILL)
            stop_coordinator(cluster)
        cluster.start(COORDINATOR)
        require_refusal(cluster, f"remembers entry {published},")
        assert len(study.set_aside()) == 1


def damage_an_early_entry(study):
    with tables(study.url) as db:
        flip_hash(db, 5)


def lose_watermark(study):
    study.alter("DROP TABLE watermark")


def let_the_sites_go_on_without(study, harm):
    """Leaves a harmed database whose last scan the sites lack, although their log is longer."""
    cluster = study.cluster
    scan_beyond_old_disks(study)
    whole = length(study.url)
    harm(study)
    shutil.copytree(study.url, damaged := study.folder / "damaged")
    study.empty()
    put_back(study, study.folder / "disks")
    cluster.start(COORDINATOR)
    for covariate in ("sex", "age,sex"):
        cluster.wait(cluster.submit("--pheno", "disease", "--covar", covariate))
    stop_coordinator(cluster)
    assert length(study.url) > whole
    study.empty()
    damaged.rename(study.url)


@pytest.mark.parametrize("harm", [lose_end, lose_watermark])
def test_a_longer_history_does_not_pass_for_that_of_a_damaged_database(tmp_path, harm):
    with new_study(tmp_path, "embedded") as study:
        cluster = study.cluster
        let_the_sites_go_on_without(study, harm)
        cluster.start(COORDINATOR)
        require_refusal(cluster, "remembers entry")
        cluster.as_approver("ledger", "accept-loss", "--reason", "the sites have gone on")
        cluster.run("scan", "list")


def lose_leases(study):
    with closing(sqlite3.connect(file := study.url / "ledger.sqlite")) as db:
        db.execute("PRAGMA wal_checkpoint(TRUNCATE)")
        (root,) = db.execute("SELECT rootpage FROM sqlite_master WHERE name = 'leases'").fetchone()
    with file.open("r+b") as opened:
        opened.seek((root - 1) * PAGE)
        opened.write(bytes(PAGE))


@pytest.mark.parametrize("harm", [damage_an_early_entry, lose_leases])
def test_nor_does_it_once_the_replacement_is_damaged_too(tmp_path, harm):
    with new_study(tmp_path, "embedded") as study:
        cluster = study.cluster
        let_the_sites_go_on_without(study, lose_end)
        keep_copies(cluster, tmp_path / "later")
        cluster.start(COORDINATOR)
        require_refusal(cluster, "remembers entry")
        stop_coordinator(cluster)
        # The sites may have been told of the lost entry meanwhile, and would remember it.
        put_back(study, tmp_path / "later")
        harm(study)
        cluster.start(COORDINATOR)
        until(lambda: len(study.set_aside()) == 2, "the replacement to be set aside")
        require_refusal(cluster, "remembers entry")
        cluster.as_approver("ledger", "accept-loss", "--reason", "the sites have gone on")
        cluster.run("scan", "list")


def test_a_failed_read_of_the_database_that_was_set_aside_forgets_no_published_entry(tmp_path):
    with new_study(tmp_path, "embedded") as study:
        cluster = study.cluster
        scan_beyond_old_disks(study)
        whole = length(study.url)
        damage_an_early_entry(study)
        put_back(study, tmp_path / "disks")
        with (disk := FailingDisk(tmp_path)).fault("read", "/set-aside/", 0, 0):
            disk.restart(cluster, COORDINATOR)
            until(disk.calls, "the failed read")
            require_refusal(cluster, f"remembers entry {whole},")


def test_a_damaged_watermark_publishes_nothing_while_the_check_of_the_database_runs(tmp_path):
    with new_study(tmp_path, "embedded") as study:
        cluster, (scan, rows) = study.cluster, scan_beyond_old_disks(study)
        study.alter("UPDATE watermark SET witnessed = witnessed + 4099")
        put_back(study, tmp_path / "disks")
        with closed(cluster, "scrub"):
            cluster.start(COORDINATOR)
            assert cluster.results(scan).read_bytes() == rows
            for gateway in names(cluster, "gateway"):
                cluster.kill(gateway)
            submit = [COFIT, "scan", "submit", "--pheno", "age", "--profile", cluster.profile]
            submit.append("--no-site-intercepts")
            with suppress(subprocess.TimeoutExpired):
                assert subprocess.run(submit, timeout=10).returncode, "no site has that scan"
            assert "missing" not in ledger(study.url, "check", check=False).stderr


def test_an_old_databases_cancel_does_not_cost_a_resumed_scan_its_columns(tmp_path):
    with new_study(tmp_path, "embedded") as study:
        cluster = study.cluster
        cluster.start(COORDINATOR)
        with cluster.only_one("batch"):
            scan = cluster.submit("--pheno", "age")
            columns = lambda: list(cluster.state.glob(f"state/site01-gateway/columns/{scan}*"))
            until(lambda: cluster.scan_status(scan)["published"], "some rows")
            cluster.run("scan", "cancel", scan)
            until(lambda: not columns(), "the columns' deletion")
            ledger(study.url, "backup", old := tmp_path / "cancelled")
            cluster.run("scan", "resume", scan)
            (cluster.state / "pause-points/batch/permit").touch()
            until(columns, "the columns to be kept again")
            # A new link has not been shown the cancel.
            cluster.kill("site01-gateway")
            cluster.start("site01-gateway")
            wait_until_uploaded(cluster)
            kept = {path: path.stat().st_mtime_ns for path in columns()}
            with closed(cluster, "adoption") as wait:
                study.url.rename(tmp_path / "newer")
                old.rename(study.url)
                wait()
            cluster.run("scan", "list")
            wait_until_uploaded(cluster)
            assert kept == {path: path.stat().st_mtime_ns for path in columns()}
        cluster.wait(scan)
