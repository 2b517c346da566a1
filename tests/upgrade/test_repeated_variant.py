"""A variant that release 0.2.0 published twice keeps its first row. make_repeated_variant.py wrote
that ledger."""

import csv
import json
import lzma
from pathlib import Path

import pytest

from .fixture import RELEASES, fixed_port_of, restore

RELEASE, LEDGER = RELEASES / "0.2.0", Path(__file__).with_name("repeated-variant.sqlite.xz")
KEYED = ("--pheno", "albumin", "--covar", "age", "--site-intercepts", "--request-key", "study")


@pytest.fixture
def stopped(tmp_path):
    """The release's cluster, on that ledger. The wait for its port is not part of a test's time."""
    with fixed_port_of(RELEASE):
        cluster = restore(RELEASE, tmp_path)
        (cluster.state / "ledger/ledger.sqlite-wal").unlink()
        (cluster.state / "ledger/ledger.sqlite").write_bytes(lzma.decompress(LEDGER.read_bytes()))
        yield cluster


def read_rows(path):
    return list(csv.DictReader(path.read_text().splitlines(), delimiter="\t"))


def test_a_scan_in_which_the_earlier_release_published_a_variant_twice_exports(stopped, tmp_path):
    scan = json.loads((RELEASE / "scans.json").read_text())["stopped"]["reduced"]
    export, names, table = (tmp_path / name for name in ("rows.tsv", "names.txt", "table.tsv"))
    with stopped as cluster:
        done = cluster.run("scan", "results", scan["id"], "--out", export)
        assert done.stderr.count("only its first row is given") == 1
        rows = read_rows(export)
        assert len({row["ID"] for row in rows}) == len(rows) == scan["status"]["variants"]
        assert sum(row["SITES"] == "a,b,c" for row in rows) == scan["status"]["published"]
        cluster.run("verify", export)
        cluster.run("verify", export, "--online")
        names.write_text("".join(row["ID"] + "\n" for row in rows))
        cluster.run("lookup", names, "--out", table)
    found = [row for row in read_rows(table) if row["SCAN"] == scan["id"]]
    assert [{name: row[name] for name in rows[0]} for row in found] == rows
