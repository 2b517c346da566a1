"""An index that hides a batch is noticed by whoever reads it, before the next whole check."""

import shutil
import sqlite3
from contextlib import closing

import pytest

from .test_keepers import (
    bodies_of,
    consortium,
    copy_of,
    finished_scan,
    kept_bodies,
    wait_for_upload,
)
from .test_ledger_damage import stop_coordinator


def hide_batch(path, scan, end):
    """Rebuilds the index of names without a scan's first or last batch, and keeps its definition."""
    index = "CREATE INDEX entries_by_name ON entries (kind, name)"
    with closing(sqlite3.connect(path)) as db:
        query = f"SELECT {end}(sequence) FROM entries WHERE kind = 'batch' AND name = ?"
        (hidden,) = db.execute(query, [scan]).fetchone()
        db.executescript(
            f"""DROP INDEX entries_by_name; {index} WHERE sequence <> {hidden};
            PRAGMA writable_schema = ON;
            UPDATE sqlite_schema SET sql = '{index}' WHERE name = 'entries_by_name'"""
        )


@pytest.mark.parametrize("reader", ["keeper", "analyst"])
@pytest.mark.parametrize("end", ["min", "max"])
def test_a_batch_that_an_index_hides_is_not_skipped(tmp_path, end, reader):
    with consortium(tmp_path, 3) as cluster:
        scan = finished_scan(cluster)
        bodies, rows = bodies_of(cluster, scan), cluster.results(scan).read_bytes()
        wait_for_upload(cluster)
        stop_coordinator(cluster)
        hide_batch(cluster.state / "ledger/ledger.sqlite", scan, end)
        (cluster.state / "pause-points/scrub").mkdir(parents=True)
        if reader == "keeper":
            cluster.kill("site01-gateway")
            shutil.rmtree(copy_of(cluster, "site01"))
        cluster.up()
        wait_for_upload(cluster)
        assert bodies <= kept_bodies(copy_of(cluster, "site01"))
        assert cluster.results(scan).read_bytes() == rows
