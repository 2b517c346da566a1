"""A site notices damage to its copy of the ledger by itself, and gives up nothing that is sound."""

import os
import shutil
import sqlite3
from contextlib import closing, suppress

import pytest
from e2e.cluster import until
from e2e.settings import amend
from operating.support import doctor

from .failing_disk import FailingDisk
from .test_keepers import (
    consortium,
    copy_of,
    finished_scan,
    kept_bodies,
    lose_coordinators_disk,
    read_copy,
    wait_for_upload,
)

HUB, SITES = "coordinator-1", ["site01", "site02", "site03"]
PAGE_BYTES = 4096
INNER_TABLE_PAGE = 5


@pytest.fixture
def cluster(tmp_path):
    """Three sites that all have a finished scan, and the whole log."""
    with consortium(tmp_path, 3) as cluster:
        cluster.kept = finished_scan(cluster)
        cluster.export = cluster.results(cluster.kept).read_bytes()
        wait_for_upload(cluster)
        yield cluster


def entries_at(cluster, site):
    return set(read_copy(copy_of(cluster, site) / "log.sqlite", "SELECT * FROM entries"))


def stop(cluster):
    """Stops every node, and moves the contents of the sites' write-ahead logs into their databases."""
    cluster.down()
    for site in SITES:
        for file in copy_of(cluster, site).glob("*.sqlite"):
            with closing(sqlite3.connect(file)) as database:
                database.execute("PRAGMA wal_checkpoint")


def overwrite(file, offset, data):
    with open(file, "r+b") as opened:
        opened.seek(offset)
        opened.write(data)


def flip(file, entry):
    _, digest, content, _ = entry
    offset = file.read_bytes().rindex(digest + content[:16]) + len(digest) + 8
    overwrite(file, offset, bytes([content[8] ^ 1]))


def test_idle_sites_that_lose_their_folders_in_turn_still_keep_the_ledger(cluster):
    for site in SITES:
        entries, folder = entries_at(cluster, site), copy_of(cluster, site)
        bodies = kept_bodies(folder)
        shutil.rmtree(folder.rename(cluster.state / "lost"))
        until(lambda site=site, old=entries: entries_at(cluster, site) >= old, "the log")
        until(lambda folder=folder, old=bodies: kept_bodies(folder) >= old, "the rows")
    lose_coordinators_disk(cluster)
    assert cluster.results(cluster.kept).read_bytes() == cluster.export


def test_an_idle_site_finds_a_flipped_bit_and_gets_the_entry_again(cluster):
    stop(cluster)
    cluster.up()
    wait_for_upload(cluster)
    entries = entries_at(cluster, "site01")
    flip(copy_of(cluster, "site01") / "log.sqlite", min(entries))
    until(lambda: "damaged after entry 0" in cluster.log("site01-gateway"), "the check")
    until(lambda: entries_at(cluster, "site01") >= entries, "the entry")


@pytest.mark.parametrize("damage", ["cut", "flipped", "old"])
@pytest.mark.parametrize("gateway", ["running", "killed"])
def test_a_site_gets_back_what_its_write_ahead_logs_lose(cluster, gateway, damage):
    folder = copy_of(cluster, "site01")
    old = {file: file.read_bytes() for file in folder.glob("*.sqlite*")}
    cluster.wait(cluster.submit("--pheno", "height"))
    wait_for_upload(cluster)
    entries, bodies = entries_at(cluster, "site01"), kept_bodies(folder)
    if gateway == "killed":
        cluster.kill("site01-gateway")
    for file, content in old.items():
        if damage == "old":
            file.write_bytes(content)
        elif file.name.endswith("-wal") and damage == "cut":
            os.truncate(file, 3 * PAGE_BYTES)
        elif file.name.endswith("-wal"):
            for offset, byte in list(enumerate(file.read_bytes()))[5000::5000]:
                overwrite(file, offset, bytes([byte ^ 1]))
    cluster.up()

    def is_whole():
        with suppress(sqlite3.DatabaseError):
            return entries_at(cluster, "site01") >= entries and kept_bodies(folder) >= bodies

    until(is_whole, "the entries and the rows")


def test_three_logs_that_each_lack_another_entry_refill_the_coordinator(cluster):
    stop(cluster)
    entries = set.intersection(*(entries_at(cluster, site) for site in SITES))
    for site, entry in zip(SITES, sorted(entries)[4:], strict=False):
        flip(copy_of(cluster, site) / "log.sqlite", entry)
        assert entry not in entries_at(cluster, site)
    shutil.rmtree(cluster.state / "ledger")
    cluster.up()
    assert cluster.results(cluster.kept).read_bytes() == cluster.export
    until(lambda: all(entries_at(cluster, site) >= entries for site in SITES), "whole logs")


def test_a_bad_page_in_every_keepers_rows_loses_no_row(cluster):
    stop(cluster)
    bodies = sorted(kept_bodies(copy_of(cluster, "site01")), key=len, reverse=True)
    for site, body in zip(SITES, bodies, strict=False):
        # This page has only the middle of one body, and the number of its next page.
        file = copy_of(cluster, site) / "rows.sqlite"
        data = file.read_bytes()
        starts = range(0, len(data), PAGE_BYTES)
        start = next(at for at in starts if data[at + 4 : at + PAGE_BYTES] in body)
        overwrite(file, start, b"\xff" * PAGE_BYTES)
    shutil.rmtree(cluster.state / "ledger")
    cluster.up()
    wait_for_upload(cluster)
    assert cluster.results(cluster.kept).read_bytes() == cluster.export


@pytest.mark.parametrize("name", ["log.sqlite", "rows.sqlite"])
def test_read_errors_that_pass_cost_the_last_copies_nothing(cluster, tmp_path, name):
    stop(cluster)
    shutil.rmtree(cluster.state / "ledger")
    disk = FailingDisk(tmp_path)
    with disk.fault("bytes", name, first=PAGE_BYTES):
        for gateway in (f"{site}-gateway" for site in SITES):
            disk.restart(cluster, gateway)
            until(lambda it=gateway: "damaged" in cluster.log(it), "a read to fail")
    cluster.up()
    assert cluster.results(cluster.kept).read_bytes() == cluster.export
    assert not any((copy_of(cluster, site) / "set-aside").exists() for site in SITES)


def test_doctor_learns_of_a_disk_that_dies_under_an_idle_site(cluster, tmp_path):
    disk = FailingDisk(tmp_path)
    disk.restart(cluster, "site01-gateway")
    cluster.up()
    wait_for_upload(cluster)
    with disk.fault("read", ".sqlite"):
        until(lambda: "site01 cannot use its disk" in doctor(cluster.profile)["site"], "the fault")
        until(lambda: "not complete" in doctor(cluster.profile).get("keepers", ""), "the count")
    wait_for_upload(cluster)


def test_a_start_under_a_retyped_charter_costs_no_site_its_log(cluster):
    nodes, charter = [HUB, *(f"{site}-gateway" for site in SITES)], cluster.state / "charter.toml"
    original = charter.read_bytes()
    for edit in (lambda: amend(charter, min_carriers=21), lambda: charter.write_bytes(original)):
        for name in nodes:
            cluster.kill(name)
        shutil.rmtree(cluster.state / "ledger")
        edit()
        for name in nodes:
            cluster.start(name)
        cluster.run("scan", "list")
    assert cluster.results(cluster.kept).read_bytes() == cluster.export


def zero_the_heads_checksum(folder):
    file = folder / "log.sqlite"
    [(checksum,)] = read_copy(file, "SELECT checksum FROM state")
    overwrite(file, file.read_bytes().index(checksum), bytes(len(checksum)))


def zero_the_root_pages(folder):
    """A small table has only a root, with the rows themselves, so only the state's may be a leaf."""
    zeroed = set()
    for file in folder.glob("*.sqlite"):
        for name, page in read_copy(file, "SELECT name, rootpage FROM sqlite_schema"):
            offset = (page - 1) * PAGE_BYTES
            if name == "state" or file.read_bytes()[offset] == INNER_TABLE_PAGE:
                overwrite(file, offset, bytes(PAGE_BYTES))
                zeroed.add(name)
    assert "entries" in zeroed


@pytest.mark.parametrize("damage", [zero_the_heads_checksum, zero_the_root_pages])
def test_sound_entries_outlast_a_damaged_head_at_every_site(cluster, damage):
    stop(cluster)
    for site in SITES:
        damage(copy_of(cluster, site))
    shutil.rmtree(cluster.state / "ledger")
    # An analyst who remembers a position could bring the entries back without a head.
    (cluster.state / "charter.toml.position").unlink()
    for node in cluster.nodes():
        cluster.start(node["name"])
    assert cluster.results(cluster.kept).read_bytes() == cluster.export
