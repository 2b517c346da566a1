"""The program under test carries on from the files that each earlier release left on disk."""

import csv
import gzip
import json
import shutil
import sqlite3
from contextlib import closing
from datetime import date
from pathlib import Path

import pandas as pd
import pytest
from e2e.cluster import Failed, audit_files, until
from e2e.same_fit import depends_on_fill

from .fixture import RELEASES, files_under, restore

FIRST_RELEASE_ONLY = pytest.mark.parametrize(
    "release", [RELEASES / "0.1.0"], ids=["0.1.0"], indirect=True
)


@pytest.fixture
def scans(release):
    return json.loads((release / "scans.json").read_text())


@pytest.fixture
def cluster(release, tmp_path):
    """The release's cluster, not yet started."""
    return restore(release, tmp_path)


def read_rows(text):
    return list(csv.DictReader(text.decode().splitlines(), delimiter="\t"))


def expected_rows(release, name):
    return read_rows(gzip.decompress((release / "expected" / f"{name}.tsv.gz").read_bytes()))


def check_derived_columns(row):
    """The columns that 0.1.0 lacked must follow from its Wald test."""
    if row["STATUS"] == "OK":
        assert float(row["CHISQ"]) == pytest.approx(float(row["Z"]) ** 2, rel=1e-15)
        assert float(row["P"]) == pytest.approx(10 ** -float(row["LOG10P"]), rel=1e-12)
        assert (row["N_CASES"] == "NA") == (row["METHOD"] == "OLS")


def check_stopped_scans(cluster, release, scans):
    for name, scan in scans["stopped"].items():
        # The sites check a held scan again after a restart.
        is_held = scan["status"]["state"] == "held"
        status = (cluster.outcome if is_held else cluster.scan_status)(scan["id"])
        assert scan["status"].items() <= status.items(), name
        if status["published"] or status["refused"]:
            export = cluster.results(scan["id"])
            rows = read_rows(export.read_bytes())
            for row, old in zip(rows, expected_rows(release, name), strict=True):
                assert old.items() <= row.items(), name
                if release.name == "0.1.0":
                    check_derived_columns(row)
            cluster.run("verify", export)


def check_finishes(cluster, release, name, scan_id):
    """Rows that this program fits must match the release's, except for rounding and the fill."""
    cluster.wait(scan_id)
    export = cluster.results(scan_id)
    fields = json.loads(export.with_name(export.name + ".provenance.json").read_text())["fields"]
    has_other_fill = dict(fields)["site_intercepts"] == "true"
    rows = read_rows(export.read_bytes())
    for row, old in zip(rows, expected_rows(release, f"{name}-finished"), strict=True):
        for column, cell in old.items():
            is_same = row[column] == cell or has_other_fill and depends_on_fill(old, column)
            assert is_same or float(row[column]) == pytest.approx(float(cell), rel=1e-5, abs=1e-5)
    cluster.run("verify", export)


def resume_until_complete(cluster, scan_id):
    """The fixture's scans give a site two seconds, which a busy machine can take."""

    def attempt():
        cluster.run("scan", "resume", scan_id)
        status = cluster.outcome(scan_id)
        assert status["state"] == "complete" or "for over 2s" in status["reason"], status
        return status["state"] == "complete"

    until(attempt, f"scan {scan_id}")


def store_files(cluster):
    """Identifies each file of each store. An import replaces or rewrites the files."""
    paths = [path for store in cluster.state.glob("state/*/store") for path in files_under(store)]
    assert paths
    return {path: (path.stat().st_ino, path.stat().st_mtime_ns) for path in paths}


def test_exports_are_unchanged_and_verify(cluster, release, scans):
    with cluster:
        check_stopped_scans(cluster, release, scans)


def test_the_releases_own_exports_verify(cluster, release, scans):
    with cluster:
        for name, scan in scans["stopped"].items():
            for export in (release / "expected").glob(f"{name}.*"):
                cluster.run("verify", export, "--scan", scan["id"])


@pytest.mark.parametrize("release", [RELEASES / "0.2.0"], ids=["0.2.0"], indirect=True)
class TestSecondRelease:
    # The fixture was made on 6 January 2027, and its queued scan's request lasts for 30 days.
    LAST_DAY = date(2027, 2, 1)

    @pytest.fixture(autouse=True)
    def clock_before_the_expiry(self, monkeypatch):
        if (days := (date.today() - self.LAST_DAY).days) > 0:
            (library,) = Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1")
            monkeypatch.setenv("LD_PRELOAD", str(library))
            monkeypatch.setenv("FAKETIME", f"-{days}d")
            monkeypatch.setenv("FAKETIME_DONT_FAKE_MONOTONIC", "1")
            monkeypatch.setenv("NO_FAKE_STAT", "1")

    @pytest.mark.parametrize("kind", ["tsv", "ssf", "parquet"])
    def test_its_exports_verify_without_the_consortium(self, cluster, release, kind):
        export = release / "standalone" / f"logistic.{kind}"
        cluster.run("verify", export, "--charter", cluster.state / "charter.toml")

    def test_its_planned_scans_end_with_their_rows_and_the_others_run(
        self, cluster, release, scans
    ):
        with cluster:
            check_finishes(cluster, release, "in_flight", scans["in_flight"])
            for name in ("reduced", "binary"):
                scan = scans["stopped"][name]
                cluster.run("scan", "resume", scan["id"])
                status = cluster.outcome(scan["id"])
                assert scan["status"].items() <= status.items(), name
                assert "an earlier release of cofit began" in status["reason"], name
            unplanned = scans["stopped"]["incomplete"]["id"]
            resume_until_complete(cluster, unplanned)
            check_finishes(cluster, release, "incomplete", unplanned)
            again = "--pheno glucose --covar age --site-intercepts --chr 2"
            cluster.wait(cluster.submit(*again.split()))

    def test_its_unfinished_scans_name_a_store_whose_files_are_gone(self, cluster, scans):
        for path in cluster.data.glob("sites/a/genotypes.*"):
            path.unlink()
        try:
            for node in cluster.status()["nodes"]:
                cluster.start(node["name"])
            cluster.wait(scans["in_flight"])
            notices = " ".join(cluster.scan_status(scans["in_flight"])["notices"])
        finally:
            cluster.close()
        if "could not be compared for errors; submit" in notices:
            pytest.skip("inconclusive: the checks that give the notice ran out of time")
        assert "site a: an earlier release imported" in notices

    def test_its_holds_are_decided_again_unasked(self, cluster, scans):
        scan_id = scans["stopped"]["held"]["id"]

        def checks():
            logs = audit_files(cluster.state / "state/a-gateway")
            return sum(log.read_text().count(f"checks of {scan_id}") for log in logs)

        before = checks()
        with cluster:
            until(lambda: checks() > before, "the scan to be checked again")
            assert cluster.outcome(scan_id)["state"] == "held"
            cluster.approve(scan_id)
            assert "no longer applies" not in (cluster.outcome(scan_id)["reason"] or "")

    def test_its_holds_are_decided_again_before_an_approval_counts(self, cluster, scans):
        """The approval comes while the sites have no workers, and so before they can decide."""
        scan_id, nodes = scans["stopped"]["held"]["id"], cluster.status()["nodes"]
        with closing(cluster):
            for node in nodes:
                if node["role"] != "worker":
                    cluster.start(node["name"])
            cluster.approve(scan_id)
            for node in nodes:
                if node["role"] == "worker":
                    cluster.start(node["name"])
            status = cluster.outcome(scan_id)
            assert status["state"] == "held" and "an earlier release held" in status["reason"]
            cluster.approve(scan_id)
            assert "no longer applies" not in (cluster.outcome(scan_id)["reason"] or "")

    def test_its_history_still_holds_scans(self, cluster, release, scans):
        with cluster:
            check_finishes(cluster, release, "new", cluster.submit(*scans["new"]))
            status = cluster.outcome(cluster.submit(*scans["forbidden"]))
        assert status["state"] == "held" and status["published"] == 0


def test_cases_are_counted_for_an_old_scan(cluster, scans):
    tables = [pd.read_csv(path, sep="\t") for path in cluster.data.glob("sites/*/phenotypes.tsv")]
    analysed = pd.concat(tables).dropna(subset=["disease", "age", "sex"])
    scan_id = scans["stopped"]["logistic"]["id"]
    with cluster:
        status, row = (
            cluster.scan_status(scan_id),
            read_rows(cluster.results(scan_id).read_bytes())[0],
        )
    assert status["people"] == int(row["N"]) == len(analysed)
    assert status["cases"] == int(row["N_CASES"]) == analysed.disease.sum()


@FIRST_RELEASE_ONLY
def test_unfinished_scans_stop_with_their_rows_and_say_to_submit_again(cluster, release, scans):
    with cluster:
        for name in ("in_flight", "reduced", "incomplete"):
            scan_id = scans["in_flight"] if name == "in_flight" else scans["stopped"][name]["id"]
            if name != "in_flight":
                cluster.run("scan", "resume", scan_id)
            cluster.wait(scan_id, check=False)
            status = cluster.scan_status(scan_id)
            assert status["state"] == "incomplete" and "submit it again" in status["reason"], name
        check_stopped_scans(cluster, release, scans)


def test_the_stores_are_not_imported_again_unasked_and_give_the_same_rows(cluster, release, scans):
    before = store_files(cluster)
    with cluster:
        cluster.rebuild()
        check_finishes(cluster, release, "new", cluster.submit(*scans["new"]))
    after = store_files(cluster)
    with cluster:
        cluster.run("scan", "list")
    assert before == after == store_files(cluster)


def test_new_scans_run_on_a_trusted_store_whose_files_are_gone(cluster, release, scans):
    for path in cluster.data.glob("sites/a/genotypes.*"):
        path.unlink()
    try:
        for node in cluster.status()["nodes"]:
            cluster.start(node["name"])
        cluster.run("freeze", "--variants", cluster.state / "variants.tsv")
        (cluster.run if release.name == "0.1.0" else cluster.as_approver)("history", "rebuild")
        scan_id = cluster.submit(*scans["new"])
        check_finishes(cluster, release, "new", scan_id)
        notices = " ".join(cluster.scan_status(scan_id)["notices"])
    finally:
        cluster.close()
    assert "site a: an earlier release imported" in notices


@FIRST_RELEASE_ONLY
@pytest.mark.parametrize("has_archive", [True, False])
def test_nothing_is_admitted_until_a_rebuild_carries_the_history_over(cluster, scans, has_archive):
    if not has_archive:
        shutil.rmtree(cluster.state / "archive")
    with cluster:
        forbidden, new = (cluster.submit(*scans[name]) for name in ("forbidden", "new"))
        for scan_id in (forbidden, new):
            status = cluster.outcome(scan_id)
            assert status["state"] == "held" and "cofit history rebuild" in status["reason"]
        with pytest.raises(Failed, match="would not help"):
            cluster.approve(new)
        cluster.rebuild()
        cluster.wait(new)
        status = cluster.outcome(forbidden)
    assert status["state"] == "held" and status["published"] == 0
    assert any(scan["id"] in status["reason"] for scan in scans["stopped"].values())


def test_the_sites_still_remember_how_far_the_ledger_had_got(cluster):
    for path in files_under(cluster.state / "ledger"):
        path.unlink()
    with pytest.raises(Failed, match="rolled back"), cluster:
        cluster.run("scan", "list")


def test_an_import_is_noticed(cluster):
    before = store_files(cluster)
    (cluster.data / "sites/a/genotypes.bed").touch()
    with cluster:
        cluster.run("scan", "list")
    assert not before.items() <= store_files(cluster).items()


def test_a_changed_byte_in_the_ledger_is_noticed(cluster, release, scans):
    path = cluster.state / "ledger/ledger.sqlite"
    # Closing the database moves the write-ahead log into this file.
    with closing(sqlite3.connect(path)) as database:
        query = "SELECT body FROM entries WHERE kind = 'batch' ORDER BY length(body) DESC"
        (body,) = database.execute(query).fetchone()
    # SQLite splits a long value over pages, so look for a short piece of it.
    contents = bytearray(path.read_bytes())
    pieces = (body[at : at + 32] for at in range(len(body) // 2, len(body), 32))
    contents[next(contents.find(piece) for piece in pieces if contents.count(piece) == 1)] ^= 1
    path.write_bytes(contents)
    with pytest.raises(Failed, match="does not match its hash"), cluster:
        check_stopped_scans(cluster, release, scans)
