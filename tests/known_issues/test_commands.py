"""Sound commands succeed, and say what their user must know."""

import json
import os
import subprocess

import pytest
from e2e.cluster import COFIT, NO_ADMISSION, SMALL_GROUPS, Cluster, cofit, until
from e2e.settings import amend
from operating.support import restart

from .marker import known_issue, require
from .study import Study
from .support import finish


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Has a complete study, `paper`, of a scan and a fit."""
    study = Study(folder := tmp_path_factory.mktemp("commands"), sites=3)
    study.table["shifted"] = study.table.y + 0.8 * study.at("a")
    (plan := folder / "plan.csv").write_text("name,pheno,no-variants\nrows,y,no\nterms,age,yes\n")
    with Cluster(study.write(), folder / "state", NO_ADMISSION) as cluster:
        cluster.run("study", "submit", plan, "--name", "paper")
        cluster.run("study", "wait", "paper")
        yield cluster


def require_success(done):
    require(done.returncode == 0, done.stderr)


@known_issue("twelve digits are taken for the start of an id")
def test_a_scan_is_found_by_a_name_of_twelve_digits(cluster):
    finish(cluster, "--pheno", "y", "--name", "202701101502")
    require_success(cluster.run("scan", "status", "202701101502", check=False))


@known_issue("a fit counts as a scan that could not be exported")
def test_a_complete_study_with_a_fit_is_exported(cluster, tmp_path):
    require_success(cluster.run("study", "export", "paper", "--out", tmp_path, check=False))


@known_issue("the command opens its file twice")
def test_a_sound_export_is_verified_from_a_pipe(cluster):
    rows = cluster.results("rows").read_text()
    words = ("verify", "/dev/stdin", "--online", "--scan", "rows")
    require_success(cluster.run(*words, input=rows, check=False))


@known_issue("two requests count as the same whether or not they have --no-site-intercepts")
def test_a_key_does_not_return_the_scan_that_an_added_option_should_mend(cluster):
    words = ("scan", "submit", "--pheno", "shifted", "--request-key", "advised", "--json")
    failed = json.loads(cluster.run(*words, as_typed=True).stdout)["id"]
    assert "--no-site-intercepts" in cluster.outcome(failed)["reason"]
    again = cluster.run(*words, "--no-site-intercepts", check=False)
    require(failed not in again.stdout, "the failed scan is returned")


@known_issue("notices are written with eprintln!, which panics")
def test_a_closed_standard_error_causes_no_crash(cluster, tmp_path):
    reader, writer = os.pipe()
    os.close(reader)
    words = [COFIT, "study", "report", "paper", "--out", tmp_path, "--profile", cluster.profile]
    with open(writer) as closed:
        code = subprocess.run(words, stdout=subprocess.DEVNULL, stderr=closed).returncode
    require(code in (0, 1), f"the command exits with {code}")


@known_issue("the format follows only the extensions that cofit writes")
def test_no_plain_text_is_written_under_a_workbooks_name(cluster, tmp_path):
    cluster.run("scan", "results", "rows", "--out", out := tmp_path / "rows.xlsx", check=False)
    require(not (out.exists() and b"\tBETA\t" in out.read_bytes()), "the workbook is a TSV file")


def test_a_fit_keeps_its_request_key_across_a_freeze(start, tmp_path):
    cluster = start(Study(tmp_path, sites=3).write())
    words = ("fit", "--pheno", "y", "--covar", "age", "--request-key", "once", "--out")
    cluster.run(*words, tmp_path / "first.tsv")
    cluster.as_approver("freeze", "--variants", cluster.data / "variants.tsv")
    require_success(cluster.run(*words, tmp_path / "second.tsv", check=False))


def test_a_study_of_fits_shows_their_notices(start, tmp_path):
    study = Study(tmp_path)
    study.table["ill"] = 1 * ((study.table.y > 0.5) & ~study.at("a"))
    (plan := tmp_path / "plan.csv").write_text("name,pheno\nill,ill\n")
    cluster = start(study.write())
    model = ("--covar", "age", "--site-intercepts", "--no-variants")
    submitted = cluster.run("study", "submit", plan, "--name", "phewas", *model)
    written = cluster.run("fit", "--study", "phewas", "--out", out := tmp_path / "fits.tsv")
    notice, *_ = cluster.scan_status("ill")["notices"]
    said = submitted.stderr + written.stdout + written.stderr + out.read_text()
    require(notice in said, f"nothing says: {notice}")


@known_issue("the command knows only ids")
def test_a_site_consents_to_a_scan_by_its_name(start, tmp_path):
    study = Study(tmp_path)
    study.table["again"] = study.table.y + 0.5 * (study.table.index == 0)
    cluster = start(study.write(), SMALL_GROUPS)
    amend(config := cluster.config("a-gateway"), delegate_consent=False)
    restart(cluster, "a-gateway")
    finish(cluster, "--pheno", "y")
    assert (
        cluster.outcome(scan := cluster.submit("--pheno", "again", "--name", "twin"))["state"]
        == "held"
    )
    cluster.approve(scan)
    consent = ("history", "consent", "--config", config)
    until(lambda: scan in cofit(*consent).stdout, "the site to be asked")
    require_success(cofit(*consent, "twin", check=False))
