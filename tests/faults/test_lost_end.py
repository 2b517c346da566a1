"""Damage that moves the ledger's head back to a sound entry hides nothing that was published."""

import json
import os
import re
import shutil
import sqlite3
from contextlib import closing, contextmanager
from pathlib import Path

import pytest
from e2e.cluster import cofit, until
from e2e.settings import amend, settings_of
from operating.support import doctor, names

from .test_ledger_damage import (
    COORDINATOR,
    PAGE,
    failure,
    ledger,
    new_study,
    stop_coordinator,
    wait_until_uploaded,
)

KINDS = ["embedded", "postgres"]


def length(url):
    return json.loads(ledger(url, "check", check=False).stdout)["entries"]


def lose_last_page(folder, is_zeroed=False):
    """Zeroes the entries' last page, or points their root at the one before in its place."""
    with closing(sqlite3.connect(file := folder / "ledger.sqlite")) as db:
        db.execute("PRAGMA wal_checkpoint(TRUNCATE)")
        (root,) = db.execute("SELECT rootpage FROM sqlite_master WHERE name = 'entries'").fetchone()
    data, at = bytearray(file.read_bytes()), (root - 1) * PAGE
    assert data[at] == 5, "the root must be an interior page"
    pointer = at + 12 + 2 * (int.from_bytes(data[at + 3 : at + 5], "big") - 1)
    cell = at + int.from_bytes(data[pointer : pointer + 2], "big")
    if is_zeroed:
        last = int.from_bytes(data[at + 8 : at + 12], "big")
        data[(last - 1) * PAGE : last * PAGE] = bytes(PAGE)
    else:
        data[at + 8 : at + 12] = data[cell : cell + 4]
    file.write_bytes(data)


def lose_end(study):
    """Returns how many entries were published. In PostgreSQL, a zeroed page's rows vanish like this."""
    whole = length(study.url)
    if study.server:
        last_batch = "SELECT max(sequence) FROM entries WHERE kind = 'batch'"
        study.alter(f"DELETE FROM entries WHERE sequence >= ({last_batch})")
    else:
        lose_last_page(study.url)
    assert length(study.old_backup) < length(study.url) < whole
    return whole


def publish_all(study, keeps_mark=False):
    """The mark of the restore names the last entry's hash, until a coordinator leads."""
    study.reset()
    if not keeps_mark:
        study.alter("DELETE FROM leases")
        study.alter("DELETE FROM spare_marks")
    study.alter("UPDATE watermark SET witnessed = (SELECT max(sequence) FROM entries)")


def await_refusal(cluster, words):
    def refuses():
        return words in cluster.run("scan", "list", check=False).stderr

    until(refuses, f"the coordinator to say: {words}")


def copy_at(cluster, gateway):
    return Path(settings_of(cluster.config(gateway))["history_dir"], "ledger")


@contextmanager
def copies_at_rest(cluster):
    """Yields each site's copy of the ledger by its gateway's name, while the gateways are stopped."""
    gateways = names(cluster, "gateway")
    for gateway in gateways:
        cluster.kill(gateway)
    yield {gateway: copy_at(cluster, gateway) for gateway in gateways}
    for file in cluster.state.glob("*.position"):
        file.unlink()
    for gateway in gateways:
        cluster.start(gateway)


def keep_copies(cluster, kept):
    with copies_at_rest(cluster) as copies:
        for gateway, folder in copies.items():
            shutil.copytree(folder, kept / gateway)


def put_back(study, kept):
    with copies_at_rest(study.cluster) as copies:
        for gateway, folder in copies.items():
            shutil.rmtree(folder)
            shutil.copytree(kept / gateway, folder)


def scan_beyond_old_disks(study, keeps_mark=False):
    """Keeps the sites' copies in the folder `disks`, and returns a later scan with its export."""
    cluster = study.cluster
    keep_copies(cluster, study.folder / "disks")
    cluster.start(COORDINATOR)
    cluster.wait(scan := cluster.submit("--pheno", "height", "--covar", "age"))
    rows = cluster.results(scan).read_bytes()
    wait_until_uploaded(cluster)
    stop_coordinator(cluster)
    ledger(study.url, "backup", study.backup)
    publish_all(study, keeps_mark)
    return scan, rows


class TestWithTheSitesCopies:
    @pytest.fixture(scope="class", params=KINDS)
    @classmethod
    def finished(cls, tmp_path_factory, request):
        with new_study(tmp_path_factory.mktemp("end"), request.param) as study:
            yield study

    @pytest.fixture
    def study(self, finished):
        publish_all(finished)
        return finished

    def test_a_repair_needs_all_that_was_published(self, study):
        whole = lose_end(study)
        said = failure(ledger(study.url, "repair", study.old_backup, check=False))
        assert "not sound" in said and not study.set_aside()
        ledger(study.url, "repair", study.backup)
        assert json.loads(ledger(study.url, "check").stdout)["entries"] == whole

    def test_without_a_watermark_the_other_tables_show_the_end(self, study):
        study.alter("DROP TABLE watermark")
        whole = lose_end(study)
        failure(ledger(study.url, "repair", study.old_backup, check=False))
        assert not study.set_aside()
        ledger(study.url, "repair", study.backup)
        assert length(study.url) == whole

    def test_a_repair_that_stops_at_the_damage_is_not_finished(self, study):
        whole, readable = lose_end(study), length(study.url)
        ledger(study.url, "repair", study.backup)
        for table in ("entries", "body_digests", *["claims"] * bool(study.server)):
            study.alter(f"DELETE FROM {table} WHERE sequence > {readable}")
        study.alter(f"UPDATE watermark SET witnessed = {readable}")
        assert f"last entry, {whole}," in failure(ledger(study.url, "check", check=False))
        assert "may have the only copy" in doctor(study.cluster.config(COORDINATOR))["set aside"]
        ledger(study.url, "repair", study.backup)
        assert length(study.url) == whole

    def test_no_copy_of_it_passes_for_the_whole_ledger(self, study, tmp_path):
        whole = lose_end(study)
        failure(ledger(tmp_path / "restored", "restore", study.url, check=False))
        failure(ledger(study.url, "backup", tmp_path / "backup", check=False))
        failure(ledger(tmp_path / "second", "restore", tmp_path / "backup", check=False))
        for name in ("restored", "backup", "second"):
            assert f"last entry, {whole}," in failure(ledger(tmp_path / name, "check", check=False))
        for name in ("restored", "second"):
            ledger(tmp_path / name, "restore", study.backup)
        ledger(study.backup, "backup", tmp_path / "backup")

    def test_a_backup_forgets_an_end_that_only_a_damaged_watermark_showed(self, study, tmp_path):
        study.alter("UPDATE watermark SET witnessed = witnessed + 4099")
        failure(ledger(study.url, "backup", tmp_path, check=False))
        study.check_healing()
        stop_coordinator(study.cluster)
        ledger(study.url, "backup", tmp_path)
        ledger(tmp_path, "check")

    def test_the_sites_give_the_end_back(self, study):
        lose_end(study)
        study.check_healing()

    @pytest.mark.parametrize("raised", ["witnessed + 4096", "witnessed + 4099"])
    def test_a_damaged_watermark_needs_no_operator(self, study, raised):
        study.alter(f"UPDATE watermark SET witnessed = {raised}")
        failure(ledger(study.url, "check", check=False))
        study.check_healing()


def test_a_backup_that_has_lost_its_end_or_has_a_flipped_watermark(tmp_path):
    with new_study(tmp_path, "embedded") as study:
        publish_all(study)
        study.alter("UPDATE watermark SET witnessed = witnessed + 4096")
        ledger(study.url, "repair")
        whole = length(study.backup)
        assert json.loads(ledger(study.url, "check").stdout)["entries"] == whole

        lose_last_page(study.backup)
        failure(ledger(tmp_path / "new", "restore", study.backup, check=False))
        assert f"last entry, {whole}," in failure(ledger(tmp_path / "new", "check", check=False))


@pytest.mark.parametrize("kind", KINDS)
def test_without_any_copy_only_an_approver_gives_up_the_end(tmp_path, kind):
    with new_study(tmp_path, kind) as study:
        cluster = study.cluster
        publish_all(study)
        whole = lose_end(study)
        with copies_at_rest(cluster) as copies:
            for folder in copies.values():
                shutil.rmtree(folder)
        cluster.start(COORDINATOR)
        await_refusal(cluster, f"the published entry {whole} is missing")
        stop_coordinator(cluster)
        assert not study.set_aside()

        failure(ledger(tmp_path / "rest", "restore", study.url, check=False))
        amend(cluster.config(COORDINATOR), ledger=str(tmp_path / "rest"))
        cluster.start(COORDINATOR)
        await_refusal(cluster, f"remembers entry {whole},")
        cluster.as_approver("ledger", "accept-loss", "--reason", "no copy has the end")
        assert cluster.run("scan", "list").returncode == 0


@pytest.mark.parametrize("kind, keeps_mark", [*((it, False) for it in KINDS), ("embedded", True)])
def test_sites_on_old_disks_do_not_make_up_for_the_end(tmp_path, kind, keeps_mark):
    with new_study(tmp_path, kind) as study:
        cluster, (scan, rows) = study.cluster, scan_beyond_old_disks(study, keeps_mark)
        whole = lose_end(study)
        put_back(study, tmp_path / "disks")
        cluster.start(COORDINATOR)
        await_refusal(cluster, f"remembers entry {whole},")
        stop_coordinator(cluster)
        ledger(study.url, "restore", study.backup)
        cluster.start(COORDINATOR)
        assert cluster.results(scan).read_bytes() == rows


def test_a_restore_copies_what_precedes_an_unreadable_last_page(tmp_path):
    with new_study(tmp_path, "embedded") as study:
        publish_all(study)
        whole = length(study.url)
        lose_last_page(study.url, is_zeroed=True)
        failure(ledger(new := tmp_path / "new", "restore", study.url, check=False))
        assert f"last entry, {whole}," in failure(ledger(new, "check", check=False))
        assert length(study.old_backup) < length(new) < whole


def test_a_coordinator_leads_with_a_tail_beside_a_damaged_watermark(tmp_path):
    with new_study(tmp_path, "embedded") as study:
        cluster = study.cluster
        scan_beyond_old_disks(study)
        whole = length(study.url)
        study.alter("UPDATE watermark SET witnessed = witnessed + 4099")
        put_back(study, tmp_path / "disks")

        def lengths_led():
            return re.findall(r"leads the ledger.*entries=(\d+)\s", cluster.log(COORDINATOR))

        before = len(lengths_led())
        cluster.start(COORDINATOR)
        assert until(lambda: lengths_led()[before:], "the election")[0] == str(whole)


def test_a_site_that_returns_with_more_entries_gives_them_back(tmp_path):
    """The watermark is put one entry beyond what any site knows to be published."""
    with new_study(tmp_path, "embedded") as study:
        cluster, newest = study.cluster, tmp_path / "newest"
        scan_beyond_old_disks(study)
        keep_copies(cluster, newest)
        whole = lose_end(study)
        study.alter(f"UPDATE watermark SET witnessed = {whole + 1}")
        put_back(study, tmp_path / "disks")
        cluster.start(COORDINATOR)
        await_refusal(cluster, f"remembers entry {whole + 1},")
        refilled = length(study.url)
        cluster.kill(gateway := names(cluster, "gateway")[0])
        shutil.rmtree(folder := copy_at(cluster, gateway))
        shutil.copytree(newest / gateway, folder)
        cluster.start(gateway)
        until(lambda: length(study.url) > refilled, "the site's entries")


def test_an_accepted_loss_does_not_come_back_with_the_damaged_database(tmp_path):
    with new_study(tmp_path, "embedded") as study:
        cluster = study.cluster
        scan_beyond_old_disks(study)
        whole = lose_end(study)
        shutil.copytree(study.url, damaged := tmp_path / "damaged")
        put_back(study, tmp_path / "disks")
        cluster.start(COORDINATOR)
        await_refusal(cluster, f"remembers entry {whole},")
        cluster.as_approver("ledger", "accept-loss", "--reason", "no copy has the end")
        stop_coordinator(cluster)
        study.empty()
        damaged.rename(study.url)
        cluster.start(COORDINATOR)
        cluster.run("scan", "list")


@pytest.mark.parametrize("has_led", [True, False])
def test_an_accepted_loss_does_not_cover_the_end_of_the_database_that_records_it(tmp_path, has_led):
    """The approver's clock is ahead, so the acceptance seems newer than every later term."""
    (library,) = Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1")
    ahead = {"LD_PRELOAD": str(library), "FAKETIME": "+1h", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
    with new_study(tmp_path, "embedded") as study:
        cluster = study.cluster
        scan_beyond_old_disks(study)
        whole = lose_end(study)
        put_back(study, tmp_path / "disks")
        cluster.start(COORDINATOR)
        await_refusal(cluster, f"remembers entry {whole},")
        words = ("--reason", "no copy has the end", "--profile", cluster.state / "approver.toml")
        cofit("ledger", "accept-loss", *words, env=os.environ | ahead)
        cluster.confirm_lists(cluster.submit("--pheno", "age"))
        wait_until_uploaded(cluster)
        keep_copies(cluster, tmp_path / "later")
        cluster.wait(cluster.submit("--pheno", "height", "--covar", "sex"))
        stop_coordinator(cluster)
        study.alter("UPDATE watermark SET witnessed = (SELECT max(sequence) FROM entries)")
        if not has_led:
            # A restored database has no term.
            study.alter("UPDATE watermark SET term = 0")
        whole = length(study.url)
        lose_last_page(study.url, is_zeroed=True)
        put_back(study, tmp_path / "later")
        cluster.start(COORDINATOR)
        await_refusal(cluster, f"remembers entry {whole},")
