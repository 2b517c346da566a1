"""What release 0.5.0 added opens whole: masks, scores, standbys, bundles and retired scans."""

import shutil
import subprocess
from contextlib import ExitStack

import pandas as pd
import pytest
from e2e.cluster import COFIT, until
from e2e.same_fit import assert_same_fit
from e2e.settings import amend
from faults.test_retirement import give_archives  # noqa: F401

from .consortia import stored_consortium
from .fixture import BUILDS
from .further import APPROVED, GENE_STUDY, LINEAR, SCORE_FIT, write_analyses

FURTHER = BUILDS / "0.5.0/further"


@pytest.fixture
def analyses(tmp_path):
    with stored_consortium(FURTHER / "analyses.tar.xz", tmp_path) as cluster:
        yield cluster


@pytest.fixture
def bundles(tmp_path):
    with stored_consortium(FURTHER / "bundles.tar.xz", tmp_path) as cluster:
        for profile in (cluster.profile, cluster.state / "approver.toml"):
            amend(profile, archives=sorted(cluster.fixture.glob("archive*")))
        yield cluster


def cells(path):
    """The table's columns by name, so that a later release may add some."""
    header, *rows = (line.split("\t") for line in path.read_text().splitlines())
    return dict(zip(header, zip(*rows)))


def require_same_table(path, expected):
    old = cells(expected)
    assert old and old.items() <= cells(path).items(), expected.name


def test_its_rows_masks_and_fits_are_unchanged(analyses, tmp_path):
    (out := tmp_path / "read").mkdir()
    with analyses as cluster:
        before = cluster.run("scan", "list").stdout.count("\n")
        cluster.run("study", "submit", cluster.fixture / "study.csv", *GENE_STUDY)
        assert cluster.run("scan", "list").stdout.count("\n") == before
        write_analyses(cluster, out)
    expected = sorted(cluster.fixture.glob("expected/*.tsv"))
    assert len(expected) == 9
    for path in expected:
        require_same_table(out / path.name, path)
        if path.with_name(f"{path.name}.provenance.json").exists() and "CHROM" in cells(path):
            cluster.run("verify", path, "--charter", cluster.state / "charter.toml")


def test_its_score_and_approval_carry_over(analyses, tmp_path):
    with analyses as cluster:
        cluster.run("fit", *SCORE_FIT, "--out", tmp_path / "fit.tsv")
        rows = cluster.scan(*APPROVED).read_text()
    new, old = cells(tmp_path / "fit.tsv"), cells(cluster.fixture / "expected/fit.tsv")
    for column in ("BETA", "SE", "N"):
        assert [*map(float, new[column])] == pytest.approx([*map(float, old[column])], abs=1e-6)
    assert_same_fit(rows, (cluster.fixture / "expected/approved.tsv").read_text(), False)


@pytest.mark.parametrize("changed", [0, 1])
def test_an_import_before_the_next_freeze_withholds_only_the_pools_that_it_changes(
    analyses, changed
):
    """Other targets change the store outside genes. That release kept no record of its pools."""
    old = pd.read_csv(analyses.fixture / "expected/linear.tsv", sep="\t")
    pools = old[(old.REF == "N") & (old.STATUS == "OK")]
    lost = pools.iloc[:changed]
    site = analyses.data / "sites/site01"
    declared = site / "declarations.toml"
    declared.write_text(declared.read_text() + 'targets = "genes"\n')
    (site / "exclude.txt").write_text("".join(f"{name}\n" for name in lost.ID))
    with analyses as cluster:
        cluster.wait(scan := cluster.submit(*LINEAR))
        new = pd.read_csv(cluster.results(scan), sep="\t")
        assert "rare variants were left out" in str(cluster.scan_status(scan)["notices"])
    assert len(pools) > 1
    assert [*pools.ID[new.STATUS[pools.index] != "OK"]] == [*lost.ID]


def test_its_standby_takes_over_and_remembers_the_withdrawals(analyses, tmp_path):
    """The withdrawal list is empty, so the same `N` shows that they are remembered."""
    settings, log = analyses.config("site01-standby"), tmp_path / "standby.log"
    with analyses as cluster, ExitStack() as undo:
        words = [COFIT, "gateway", "--config", settings]
        standby = subprocess.Popen(words, stderr=undo.enter_context(log.open("w")))
        undo.callback(standby.wait)
        undo.callback(standby.kill)
        until(lambda: "stands by" in log.read_text(), "the standby")
        cluster.scan(*LINEAR)
        cluster.kill("site01-gateway")
        rows = cluster.scan(*LINEAR).read_text()
    assert_same_fit(rows, (cluster.fixture / "expected/linear.tsv").read_text(), False)


def require_both_scans(cluster):
    for name, scan in cluster.scans.items():
        require_same_table(
            export := cluster.results(scan), cluster.fixture / f"expected/{name}.tsv"
        )
        cluster.run("verify", export)


def test_its_retired_scan_is_read_from_either_archive_and_recalled(bundles):
    first, second = sorted(bundles.fixture.glob("archive*"))
    with bundles as cluster:
        shutil.rmtree(first)
        require_both_scans(cluster)
        cluster.as_approver("ledger", "recall", cluster.scans["retired"])
        shutil.rmtree(second)
        require_both_scans(cluster)


def test_its_retired_scan_gets_keepers_archives_once_the_sites_have_them(
    bundles,
    give_archives,  # noqa: F811
    tmp_path,
):
    give_archives(bundles)
    for file in bundles.fixture.glob("archive*/*.rows"):
        shutil.copyfile(file, bundles.archives[0] / file.name)
    (own := tmp_path / "own").mkdir()
    with bundles as cluster:
        retire = lambda: cluster.as_approver("ledger", "retire", cluster.scans["retired"]).stderr
        assert "only this profile's archives" in retire()
        assert "only an approver's archives have: 1" in cluster.run("doctor").stdout
        for gateway in cluster.nodes(role="gateway"):
            amend(cluster.config(gateway["name"]), archive_dir=own)
            cluster.kill(gateway["name"])
            cluster.start(gateway["name"])
        assert "only this profile's archives" not in retire()
        amend(cluster.profile, archives=[next(own.iterdir())])
        require_both_scans(cluster)


def test_its_backup_gives_back_the_retired_scan_whose_archives_are_lost(bundles):
    for archive in bundles.fixture.glob("archive*"):
        shutil.rmtree(archive)
    bundles.run(
        "ledger", "repair", "--ledger", bundles.state / "ledger", bundles.fixture / "backup"
    )
    with bundles as cluster:
        until(
            lambda: "only an approver's" in cluster.run("doctor", check=False).stdout, "the check"
        )
        cluster.as_approver("ledger", "recall", cluster.scans["retired"])
        require_both_scans(cluster)


@pytest.mark.parametrize("has_backup", [False, True])
def test_its_bundles_come_back_from_the_sites_and_from_its_backup(bundles, has_backup):
    shutil.rmtree(ledger := bundles.state / "ledger")
    if has_backup:
        bundles.run("ledger", "restore", "--ledger", ledger, bundles.fixture / "backup")
    with bundles as cluster:
        require_both_scans(cluster)
