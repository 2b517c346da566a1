"""Everything that a stored consortium has on its disks opens whole, under each policy."""

import json
import shutil

import pytest
from e2e.cluster import Failed, audit_files, cofit
from e2e.same_fit import assert_same_fit
from oracle import read_results

from .consortia import ARCHIVES, STUDY_OPTIONS, name_of, stored_consortium
from .fixture import BUILDS, files_under
from .test_unconfirmed_stores import check_declines


def only(*names, but=None):
    chosen = [path for path in ARCHIVES if path.name.startswith(names) and path.parent.name != but]
    return pytest.mark.parametrize("cluster", chosen, ids=name_of, indirect=True)


@pytest.fixture(params=ARCHIVES, ids=name_of)
def cluster(request, tmp_path):
    with stored_consortium(request.param, tmp_path) as cluster:
        yield cluster


def check_exports(cluster):
    for name, scan in cluster.scans.items():
        # A held scan is queued for a new check at some moment after the upgrade.
        ask = cluster.outcome if scan["status"]["state"] == "held" else cluster.scan_status
        assert scan["status"].items() <= ask(scan["id"]).items(), name
        if scan["status"]["published"]:
            export = cluster.results(scan["id"])
            assert export.read_bytes() == (cluster.fixture / f"expected/{name}.tsv").read_bytes()
            cluster.run("verify", export)


def check_look_up(cluster):
    """No earlier release had the index with which a look-up finds its batches."""
    expected = read_results(cluster.fixture / "expected/linear.tsv")
    names, out = cluster.state / "names.txt", cluster.state / "found.tsv"
    names.write_text("".join("{CHROM}:{POS}:{REF}:{ALT}\n".format(**row) for row in expected))
    cluster.run("lookup", names, "--out", out)
    found = [row for row in read_results(out) if row["SCAN"] == cluster.scans["linear"]["id"]]
    assert [{name: row[name] for name in expected[0]} for row in found] == expected


def check_linear_rows(cluster, rows):
    """Releases up to 0.4.0 filled missing dosages with the pooled mean, even with site intercepts."""
    has_other_fill = "--site-intercepts" in cluster.scans["linear"]["arguments"]
    assert_same_fit(rows, (cluster.fixture / "expected/linear.tsv").read_text(), has_other_fill)


def stored_chunks(cluster):
    paths = list(cluster.state.glob("state/*-gateway/store/chunks.*"))
    assert paths
    return {path: (path.stat().st_ino, path.stat().st_mtime_ns) for path in paths}


def test_exports_are_unchanged_and_the_stores_give_the_same_rows_again(cluster):
    """The withdrawal list is empty, so the same `N` also shows that withdrawals are remembered."""
    before = stored_chunks(cluster)
    with cluster:
        check_exports(cluster)
        check_look_up(cluster)
        rows = cluster.scan(*cluster.scans["linear"]["arguments"]).read_text()
    assert stored_chunks(cluster) == before
    check_linear_rows(cluster, rows)


def test_its_exports_verify_without_the_consortium(cluster):
    kinds = (".tsv", ".ssf", ".parquet")
    exports = [path for path in files_under(cluster.fixture / "expected") if path.suffix in kinds]
    assert len(exports) >= len(kinds)
    for export in exports:
        cluster.run("verify", export, "--charter", cluster.state / "charter.toml")


@only("standard", "postgres")
def test_its_backup_restores(cluster):
    if cluster.postgres:
        cluster.postgres.sql("DROP DATABASE postgres; CREATE DATABASE postgres", "template1")
    else:
        shutil.rmtree(cluster.state / "ledger")
    ledger = cluster.options.get("ledger", cluster.state / "ledger")
    cluster.run("ledger", "restore", "--ledger", ledger, cluster.fixture / "backup")
    with cluster:
        check_exports(cluster)
        check_look_up(cluster)


@only("standard", "strict")
def test_its_history_still_holds_a_differencing_scan(cluster):
    with cluster:
        status = cluster.outcome(cluster.submit(*cluster.scans["differencing"]["arguments"]))
    assert status["state"] == "held" and "age_corrected" in status["reason"]


@only("standard", "strict", but="e75d93ed")
def test_its_sites_copies_refill_a_coordinator(cluster):
    shutil.rmtree(cluster.state / "ledger")
    with cluster:
        check_exports(cluster)


@only("standard", "strict", "postgres", but="e75d93ed")
def test_its_study_and_request_keys_still_give_their_scans(cluster):
    with cluster:
        before = cluster.run("scan", "list").stdout.count("\n")
        for key, scan in cluster.scans.items():
            assert cluster.submit(*scan["arguments"], "--request-key", key) == scan["id"]
        cluster.run("study", "submit", cluster.fixture / "study.csv", *STUDY_OPTIONS, as_typed=True)
        assert cluster.run("scan", "list").stdout.count("\n") == before
        cluster.run("study", "export", "paper", "--out", cluster.state / "study")
    expected = sorted(cluster.fixture.glob("expected/study/*.tsv"))
    assert len(expected) == 3
    for path in expected:
        assert (cluster.state / "study" / path.name).read_bytes() == path.read_bytes()


@only("standard")
def test_its_audit_log_is_continued(cluster):
    audit = shutil.copytree(cluster.fixture / "audit", cluster.state / "state/a-gateway/audit")

    def checked_log():
        cofit("audit", "check", audit)
        return b"".join(path.read_bytes() for path in audit_files(audit.parent))

    before = checked_log()
    with cluster:
        cluster.run("traits")
    after = checked_log()
    assert after.startswith(before) and len(after) > len(before)


@only("arrays")
def test_its_panel_model_is_the_one_that_its_rows_name(cluster):
    audit = cofit("panel", "audit", cluster.state / "state/custodian/model", "--json")
    provenance = cluster.fixture / "expected/linear.tsv.provenance.json"
    assert json.loads(audit.stdout)["model"] in provenance.read_text()


@pytest.fixture
def untrusted(tmp_path):
    with stored_consortium(BUILDS / "0.3.0/standard.tar.xz", tmp_path, trusted=False) as cluster:
        yield cluster


def test_a_store_whose_files_are_gone_is_kept_until_its_site_vouches_for_it(untrusted):
    cluster = untrusted
    for path in cluster.data.glob("sites/a/genotypes.*"):
        path.unlink()
    before, arguments = stored_chunks(cluster), cluster.scans["linear"]["arguments"]
    with cluster:
        check_declines(cluster, cluster.submit(*arguments))
        nodes = ["a-gateway", "a-worker-1"]
        for node in nodes:
            cluster.kill(node)
        cofit("import", "--gateway", cluster.config("a-gateway"), "--trust-earlier")
        for node in nodes:
            cluster.start(node)
        rows = cluster.scan(*arguments).read_text()
    assert stored_chunks(cluster) == before
    check_linear_rows(cluster, rows)


def test_a_store_is_confirmed_once_its_index_can_be_written(untrusted):
    cluster, lock = untrusted, untrusted.state / "state/a-gateway/store/lock"
    arguments, saved = cluster.scans["linear"]["arguments"], lock.with_name("index").read_bytes()
    with cluster:
        cluster.kill("a-gateway")
        lock.with_name("index").write_bytes(saved)
        lock.unlink()
        lock.mkdir()
        cluster.start("a-gateway")
        check_declines(cluster, cluster.submit(*arguments))
        lock.rmdir()
        rows = cluster.scan(*arguments).read_text()
    check_linear_rows(cluster, rows)


@pytest.mark.parametrize("cluster", [BUILDS / "0.4.0/standard.tar.xz"], ids=name_of, indirect=True)
def test_its_scans_are_not_conditioned_under_another_definition(cluster):
    with cluster, pytest.raises(Failed, match="under another definition; scan again"):
        scan, out = cluster.scans["logistic"]["id"], cluster.state / "signals.tsv"
        cluster.run("scan", "loci", scan, "--stepwise", "--out", out)
