"""A long scan has one entry for many batches, which every reader and every repair must take apart."""

import json
import shutil
import sqlite3
import time
from contextlib import ExitStack, closing

import pytest
from e2e.browser import fetch, sign_in
from e2e.cluster import NO_ADMISSION, Cluster, audit_files, cofit, synth, until
from oracle import Data, Scan, compare

from .plain_postgres import Server
from .test_keepers import copy_of, keepers, lose_coordinators_disk, wait_for_upload
from .test_ledger_damage import COORDINATOR, batch_of, damage, ledger, wait_until_sound
from .test_setting_aside import closed

BATCHES = 160
MODEL = Scan("height", ["age"])


@pytest.fixture(scope="module")
def data(tmp_path_factory):
    folder = tmp_path_factory.mktemp("bundles") / "data"
    return synth(folder, sites=3, people=450, variants=512 * BATCHES, format="bed")


@pytest.fixture
def cluster(data, tmp_path):
    with Cluster(data, tmp_path / "state", NO_ADMISSION) as cluster:
        yield cluster


def rows_of(cluster, scan):
    return cluster.results(scan).read_text().splitlines()[1:]


def count_entries(cluster, scan):
    with closing(sqlite3.connect(cluster.state / "ledger/ledger.sqlite", timeout=60)) as db:
        return db.execute(f"SELECT count(*) FROM entries WHERE {batch_of(scan)}").fetchone()[0]


@pytest.mark.parametrize("kind", ["embedded", "postgres"])
def test_every_reader_gets_the_rows_of_the_pooled_fit(data, tmp_path, kind):
    with ExitStack() as undo:
        url = undo.enter_context(Server()).url() if kind == "postgres" else None
        cluster = undo.enter_context(Cluster(data, tmp_path / "state", NO_ADMISSION, ledger=url))
        url = url or cluster.state / "ledger"
        cluster.wait(scan := cluster.submit(*MODEL.arguments()))
        compare(Data(data), MODEL, export := cluster.results(scan), sample=300, jobs=1).require()
        cluster.run("verify", export)
        assert json.loads(ledger(url, "check").stdout)["entries"] < BATCHES / 2

        header, *rows = (line.split("\t") for line in export.read_text().splitlines())
        wanted, place = rows[5::1999], header.index("ID")
        (names := tmp_path / "names").write_text("\n".join(row[place] for row in wanted))
        cluster.run("lookup", names, "--out", found := tmp_path / "found.tsv")
        shown = [line.split("\t")[3:] for line in found.read_text().splitlines()[1:]]
        # The vote's secret limits may set a variant aside. Only files with such a row have its column.
        width, marks = header.index("SITES") + 1, {row[-1] for row in wanted}
        assert shown == ([row[:width] for row in wanted] if marks == {"NA"} else wanted)

        address, token = sign_in(cluster)
        fetch(f"{address}/api/scans/{scan}", token)
        until(lambda: any(cluster.state.rglob(f"{scan}*.index")), "the page's index")
        for number in range(5, len(rows), 7919):
            shown = json.loads(
                fetch(f"{address}/api/scans/{scan}/variant?number={number}", token)[1]
            )
            assert shown["status"] == rows[number][header.index("STATUS")]

        ledger(url, "backup", tmp_path / "backup")
        cofit("ledger", "restore", tmp_path / "backup", "--ledger", tmp_path / "restored")


def test_kills_cost_only_rows_that_were_never_published(cluster):
    """Each kill meets batches that are gathered, since only one job at a time passes."""
    whole = cluster.scan(*MODEL.arguments()).read_text().splitlines()[1:]
    (point := cluster.state / "pause-points/batch").mkdir(parents=True)
    scan, seen = cluster.submit(*MODEL.arguments()), set()
    for victim in [COORDINATOR, "site01-gateway", None, COORDINATOR]:

        def has_advanced():
            (point / "permit").touch()
            return cluster.scan_status(scan)["published"] > len(seen)

        until(has_advanced, "more rows")
        rows = {row for row in rows_of(cluster, scan) if "\tREFUSED\t" not in row}
        assert seen < rows <= set(whole)
        seen = rows
        (point / "permit").touch()
        if victim:
            cluster.kill(victim)
            cluster.start(victim)
        else:
            lose_coordinators_disk(cluster)
    shutil.rmtree(point)
    cluster.wait(scan)
    assert rows_of(cluster, scan) == whole and count_entries(cluster, scan) < BATCHES
    wait_until_sound(cluster.state / "ledger")


def test_a_damaged_bundle_and_a_lost_copy_come_back(cluster):
    cluster.wait(scan := cluster.submit(*MODEL.arguments()))
    whole = rows_of(cluster, scan)
    wait_for_upload(cluster)
    copy = copy_of(cluster, "site02")
    cluster.down()
    damage(cluster.state / "ledger", f"{batch_of(scan)} AND variants LIKE '%,-1,%'")
    shutil.rmtree(copy)
    cluster.up()
    assert rows_of(cluster, scan) == whole
    until(lambda: len(keepers(cluster, scan)) == 3, "every copy")
    wait_until_sound(cluster.state / "ledger")


def test_a_scan_stops_fitting_while_its_bundles_cannot_be_written(tmp_path):
    batches = 1024
    data = synth(tmp_path / "data", sites=3, people=150, variants=512 * batches, format="bed")
    with Cluster(data, tmp_path / "state", NO_ADMISSION) as cluster:

        def count_jobs():
            logs = audit_files(cluster.state / "state/site01-gateway")
            return sum(log.read_text().count("signature") for log in logs)

        def has_come_to_rest():
            before = count_jobs()
            time.sleep(3)
            return count_jobs() == before

        (point := cluster.state / "pause-points/batch").mkdir(parents=True)
        (point / "permit").touch()
        scan = cluster.submit(*MODEL.arguments())
        until(lambda: cluster.scan_status(scan)["published"], "the first rows")
        time.sleep(16)  # An older scan gathers more batches in each bundle.
        with closed(cluster, "commit") as wait:
            shutil.rmtree(point)
            wait()
            until(has_come_to_rest, "the sites to stop signing")
            signed = count_jobs()
        cluster.wait(scan)
        assert signed < count_jobs() / 2
