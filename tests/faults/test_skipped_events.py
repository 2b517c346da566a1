"""Exports from a ledger with an event that is too damaged to be read."""

import csv
import json
import os
import re
import sqlite3
import subprocess
import sys
from contextlib import closing
from pathlib import Path

import pytest
from e2e.browser import fetch, sign_in
from e2e.cluster import COFIT, NO_ADMISSION, Cluster, synth, until

REDUCE = ("--pheno", "height", "--on-site-loss", "reduce", "--site-timeout", "10s")


def ended(cluster, *arguments):
    scan = cluster.submit(*arguments)
    until(lambda: cluster.scan_status(scan)["state"] not in ("queued", "running"), "its end")
    return scan


@pytest.fixture(scope="module")
def damaged(tmp_path_factory):
    """Two reduced scans, of which the complete one has lost the event that announced its plan."""
    folder = tmp_path_factory.mktemp("skipped")
    data = synth(folder / "data", sites=7, people=3500, variants=600)
    with Cluster(data, folder / "state", rules=NO_ADMISSION) as cluster:
        cluster.scan("--pheno", "height", "--chr", "22")
        groups = re.search(r"(?m)^groups = (.*)$", (cluster.state / "charter.toml").read_text())[1]
        cluster.kill(f"{min(json.loads(groups), key=len)[0]}-gateway")
        incomplete = ended(cluster, *REDUCE)
        assert cluster.scan_status(incomplete)["state"] == "incomplete"
        with cluster.results(incomplete).open() as file:
            rows = csv.DictReader(file, delimiter="\t")
            (folder / "ids").write_text("\n".join(r["ID"] for r in rows if r["STATUS"] == "OK"))
        complete = ended(cluster, *REDUCE, "--extract", folder / "ids")
        rows = cluster.results(complete).read_bytes()

        cluster.kill("coordinator-1")
        with closing(sqlite3.connect(cluster.state / "ledger/ledger.sqlite")) as db, db:
            db.execute("DROP TRIGGER IF EXISTS entries_never_change")
            db.execute("ATTACH ? AS sound", [str(cluster.state / "sound.sqlite")])
            db.execute("CREATE TABLE sound.bodies AS SELECT sequence, body FROM entries")
            (entry,) = db.execute(
                "UPDATE entries SET body = zeroblob(length(body)) WHERE name LIKE ? "
                "RETURNING sequence",
                [f"made plan/{complete}/%"],
            ).fetchall()
        cluster.start("coordinator-1")
        yield cluster, f"entry {entry[0]} of the ledger is damaged", complete, rows, incomplete


def test_a_complete_reduced_scan_is_exported(damaged, tmp_path):
    cluster, notice, scan, rows, _ = damaged
    out = tmp_path / "rows.tsv"
    assert notice in cluster.run("scan", "results", scan, "--out", out).stderr
    assert out.read_bytes() == rows
    cluster.run("verify", out)


def test_the_export_of_a_stopped_scan_names_the_damage_and_invents_no_count(damaged, tmp_path):
    cluster, notice, _, _, scan = damaged
    done = cluster.run("scan", "results", scan, "--out", tmp_path / "rows.tsv", check=False)
    assert done.returncode != 0 and notice in done.stderr
    assert "may lack published rows" in done.stderr
    report = cluster.run("scan", "report", scan, "--out", tmp_path / "report.html", check=False)
    assert report.returncode != 0


def test_python_connects_with_a_warning_and_finds_a_scan(damaged):
    cluster, notice, scan, _, _ = damaged
    code = f"import cofit; print(cofit.connect({str(cluster.profile)!r}).scan({scan!r}).id)"
    source = Path(__file__).parents[2] / "python/src"
    env = {**os.environ, "COFIT_BIN": str(COFIT.absolute()), "PYTHONPATH": str(source)}
    done = subprocess.run([sys.executable, "-c", code], env=env, capture_output=True, text=True)
    assert done.stdout.strip() == scan and notice in done.stderr, done.stderr


def test_the_web_page_serves_a_stopped_scan_once_the_ledger_is_repaired(damaged):
    """This ends the damage, so it is the module's last test."""
    cluster, _, _, _, scan = damaged
    address, secret = sign_in(cluster)

    def download():
        ticket = fetch(f"{address}/api/ticket", secret, "POST")[1].decode()
        return fetch(f"{address}/download/{scan}/results.tsv.gz?ticket={ticket}")

    until(lambda: b"may have held rows" in download()[1], "the page to name the damage")
    with closing(sqlite3.connect(cluster.state / "ledger/ledger.sqlite", timeout=60)) as db, db:
        db.execute("DROP TRIGGER IF EXISTS entries_never_change")
        db.execute("ATTACH ? AS sound", [str(cluster.state / "sound.sqlite")])
        db.execute(
            "UPDATE entries SET body = bodies.body FROM sound.bodies "
            "WHERE bodies.sequence = entries.sequence AND bodies.body != entries.body"
        )
    until(lambda: download()[0] == 200, "the page to serve the scan", interval_s=0.5)
