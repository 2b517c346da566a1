"""An export verifies with only its sidecar and the charter, while the consortium is down."""

import base64
import gzip
import json
import shutil
import sqlite3
import subprocess
from contextlib import closing
from pathlib import Path
from types import SimpleNamespace

import pytest

from .cluster import COFIT, NO_ADMISSION, Cluster, synth

FILES = {"tsv": "scan.tsv", "ssf": "scan.ssf.gz", "parquet": "scan.parquet"}


def sidecar(export):
    return Path(f"{export}.provenance.json")


@pytest.fixture(scope="module")
def stopped(tmp_path_factory):
    """The exports of a consortium that has since stopped."""
    folder = tmp_path_factory.mktemp("standalone")
    data = synth(folder / "data", sites=3, people=3000, variants=3000, format="bed")
    files = {kind: folder / name for kind, name in FILES.items()}
    with Cluster(data, folder / "state", rules=NO_ADMISSION | {"min_carriers": 30}) as cluster:
        scan_id = cluster.submit("--pheno", "disease", "--covar", "age,sex")
        cluster.wait(scan_id)
        for kind, path in files.items():
            cluster.run("scan", "results", scan_id, "--format", kind, "--out", path)
        chromosome = files["tsv"].read_text().splitlines()[-1].split("\t")[0]
        region = folder / "region.tsv"
        region_id = cluster.submit("--pheno", "height", "--chr", chromosome)
        cluster.wait(region_id)
        cluster.results(region_id, region)
        cluster.kill(cluster.nodes(role="gateway")[0]["name"])
        lost = cluster.submit("--pheno", "height", "--covar", "age", "--site-timeout", "1s")
        cluster.wait(lost, check=False)
        refused = cluster.results(lost, folder / "refused.tsv")
    return SimpleNamespace(cluster=cluster, id=scan_id, region=region, refused=refused, **files)


def verify(stopped, export, *options, charter=None):
    """Runs `cofit verify` with no profile, and so with no key."""
    charter = charter or stopped.cluster.state / "charter.toml"
    command = [COFIT, "verify", export, "--charter", charter, *options]
    return subprocess.run(command, capture_output=True, text=True, env={})


def altered(export, folder, change):
    """Copies a text export and its sidecar, after `change` has edited the list of its rows."""
    text = export.read_bytes()
    text = gzip.decompress(text) if export.suffix == ".gz" else text
    rows = [line.split("\t") for line in text.decode().splitlines()]
    change(rows)
    copy = folder / "copy.tsv"
    copy.write_text("".join("\t".join(row) + "\n" for row in rows))
    shutil.copy(sidecar(export), sidecar(copy))
    return copy


@pytest.mark.parametrize("kind", [*FILES, "region", "refused"])
def test_it_verifies_with_the_charter_or_the_profile(stopped, kind):
    export = getattr(stopped, kind)
    done = verify(stopped, export, "--json")
    assert done.returncode == 0 and json.loads(done.stdout)["lacking"] == 0, done.stderr
    stopped.cluster.run("verify", export)


@pytest.mark.parametrize("kind", ["tsv", "ssf"])
def test_a_change_in_any_column_is_found(stopped, tmp_path, kind):
    export = getattr(stopped, kind)
    copy = altered(export, tmp_path, lambda _: None)
    assert verify(stopped, copy).returncode == 0
    for column in range(copy.read_text().splitlines()[0].count("\t") + 1):

        def change(rows, column=column):
            row = next(row for row in rows[100:] if "NA" not in row)
            row[column] = "1" + row[column]

        assert verify(stopped, altered(export, tmp_path, change)).returncode != 0, column


def refuse(rows):
    rows[9][5:] = ["NA"] * 11 + ["REFUSED", "NA"]


ROW_CHANGES = {
    "dropped": lambda rows: rows.pop(9),
    "cut short": lambda rows: rows.pop(),
    "repeated": lambda rows: rows.insert(9, rows[9]),
    "reordered": lambda rows: rows.insert(9, rows.pop(10)),
    "added": lambda rows: rows.append([rows[-1][0], "999999999", *rows[-1][2:]]),
}


@pytest.mark.parametrize("kind", ["tsv", "ssf", "refused"])
@pytest.mark.parametrize("change", ROW_CHANGES)
def test_a_change_to_the_set_of_rows_is_found(stopped, tmp_path, kind, change):
    copy = altered(getattr(stopped, kind), tmp_path, ROW_CHANGES[change])
    assert verify(stopped, copy).returncode != 0
    is_filtered = change in ("dropped", "cut short")
    assert (verify(stopped, copy, "--filtered").returncode == 0) == is_filtered


def test_a_result_cannot_be_hidden_as_refused(stopped, tmp_path):
    assert verify(stopped, altered(stopped.tsv, tmp_path, refuse), "--filtered").returncode != 0


def test_an_altered_or_foreign_sidecar_is_found(stopped, tmp_path):
    copy = altered(stopped.tsv, tmp_path, lambda _: None)
    honest = json.loads(sidecar(copy).read_text())
    sidecar(copy).write_text(json.dumps(honest, sort_keys=True))
    assert verify(stopped, copy).returncode == 0
    evidence = base64.b64decode(honest["evidence"])
    forgeries = [honest | {"published": 1}, json.loads(sidecar(stopped.region).read_text())]
    for at in range(0, len(evidence), len(evidence) // 20):
        flipped = evidence[:at] + bytes([evidence[at] ^ 1]) + evidence[at + 1 :]
        forgeries.append(honest | {"evidence": base64.b64encode(flipped).decode()})
    for forged in forgeries:
        sidecar(copy).write_text(json.dumps(forged))
        assert verify(stopped, copy).returncode == 1


def test_another_consortiums_charter_or_another_scans_id_fails(stopped, tmp_path):
    with Cluster(stopped.cluster.data, tmp_path / "other", rules=NO_ADMISSION) as other:
        done = verify(stopped, stopped.tsv, charter=other.state / "charter.toml")
    assert done.returncode != 0 and "no analyst in the charter" in done.stderr
    assert verify(stopped, stopped.tsv, "--scan", stopped.id[:6]).returncode == 0
    assert verify(stopped, stopped.region, "--scan", stopped.id).returncode != 0


def test_the_sidecar_shows_no_plan_or_freeze_and_rows_are_stored_compactly(stopped):
    with closing(sqlite3.connect(stopped.cluster.state / "ledger/ledger.sqlite")) as ledger:
        entries = ledger.execute("SELECT kind, name, body FROM entries").fetchall()
    evidence = base64.b64decode(json.loads(sidecar(stopped.tsv).read_text())["evidence"])
    batches = [body for kind, name, body in entries if (kind, name) == ("batch", stopped.id)]
    assert all(body in evidence for body in batches)
    assert sum(map(len, batches)) < 22 * 3000
    records = [body for _, name, body in entries if (name or "").startswith(("plan/", "freeze/"))]
    assert len(records) >= 3
    for body in records:
        pieces = [body[at : at + 48] for at in range(0, len(body) - 48, 8)]
        assert not any(piece in evidence for piece in pieces)
