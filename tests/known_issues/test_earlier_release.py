"""Scans that release 0.2.0 or a later build left behave like new ones. make_earlier_ledger.py and
make_earlier_scans.py wrote them."""

import json
import lzma
from pathlib import Path

import pytest
from upgrade.fixture import RELEASES, fixed_port_of, restore

from .marker import known_issue, require
from .support import published, try_export

RELEASE, LEDGER = RELEASES / "0.2.0", Path(__file__).with_name("earlier-ledger.sqlite.xz")
KEYED = ("--pheno", "albumin", "--covar", "age", "--site-intercepts", "--request-key", "study")


@pytest.fixture
def stopped(tmp_path):
    """The release's cluster, on that ledger. The wait for its port is not part of a test's time."""
    with fixed_port_of(RELEASE):
        cluster = restore(RELEASE, tmp_path)
        (cluster.state / "ledger/ledger.sqlite-wal").unlink()
        (cluster.state / "ledger/ledger.sqlite").write_bytes(lzma.decompress(LEDGER.read_bytes()))
        yield cluster


@known_issue("a client rejects a second row for a variant")
def test_a_scan_in_which_the_earlier_release_published_a_variant_twice_exports(stopped):
    scans = json.loads((RELEASE / "scans.json").read_text())["stopped"]
    with stopped as cluster:
        published(cluster, scans["logistic"]["id"])
        done, rows = try_export(cluster, scans["reduced"]["id"])
    assert done.returncode == 0 or "published twice" in done.stderr, done.stderr
    require(done.returncode == 0 and rows, done.stderr)
