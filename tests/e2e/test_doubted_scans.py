"""Results that a check has found wrong are used only by name, and the page says what a scan has."""

import json
import os
import subprocess
import sys
from pathlib import Path

import numpy as np
import pandas as pd
import pytest
from faults.test_retirement import give_archives  # noqa: F401
from known_issues.sequenced import Sequenced
from known_issues.study import Study, snps, variant_id

from .browser import Browser, login_link
from .cluster import COFIT, NO_ADMISSION, Cluster, cofit, synth, until
from .cohorts import read_phenotypes, write_phenotypes

VARIANTS = snps(20) + snps(20, "2")
HIT = variant_id(VARIANTS[3])


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Site b has reversed the traits `y` and `twin`, whose values alone cannot show that."""
    folder = tmp_path_factory.mktemp("doubted")
    study = Study(folder, VARIANTS, people=800)
    table, dosages = study.table, study.dosages[VARIANTS[3]]
    for name in "y", "twin", "sound":
        table[name] = (study.normal() + 0.6 * (dosages - dosages.mean())).round(4)
    table["noise"], table["half"] = study.normal(), np.arange(len(table)) % 2
    data = study.write()
    site = read_phenotypes(data / "sites/b")
    write_phenotypes(data / "sites/b", site.assign(y=-site.y, twin=-site.twin))
    (plan := folder / "plan.csv").write_text("name,pheno\nbad,y\ngood,sound\n")
    (folder / "hit.txt").write_text(HIT + "\n")
    with Cluster(data, folder / "state", NO_ADMISSION) as cluster:
        submitted = cluster.run("study", "submit", plan, "--name", "paper", "--json")
        cluster.ids = json.loads(submitted.stdout)["scans"]
        cluster.run("study", "wait", "paper")
        yield cluster


def checks(cluster, *arguments):
    return cluster.outcome(cluster.submit(*arguments))["checks"]


def test_no_command_uses_a_doubted_scan_unless_it_is_named(cluster, tmp_path):
    status = cluster.scan_status("paper/bad")
    assert (status["state"], status["checks"]) == ("complete", "failed")
    assert "complete, doubted" in cluster.run("scan", "list").stdout
    assert "1 complete, doubted" in cluster.run("study", "status", "paper").stdout
    commands = [
        (["scan", "results", "bad"], "rows.tsv"),
        (["scan", "results", "bad", "--format", "ssf"], "ssf.tsv.gz"),
        (["scan", "report", "bad"], "report.html"),
        (["scan", "loci", "bad"], "loci.tsv"),
        (["scan", "coloc", "good", "bad"], "coloc.tsv"),
        (["fit", "--scan", "bad"], "fit.tsv"),
    ]
    for words, name in commands:
        done = cluster.run(
            *words, "--out", tmp_path / name, "--accept-doubted", "good", check=False
        )
        assert done.returncode and not (tmp_path / name).exists(), words
        assert "site b: its trait y seems to have the wrong sign" in done.stderr, words
        cluster.run(*words, "--out", tmp_path / name, "--accept-doubted", "paper/bad")
    for options in [], ["--online"]:
        cluster.run("verify", tmp_path / "rows.tsv", *options)


def test_python_exports_a_doubted_scan_once_it_is_accepted(cluster, tmp_path):
    script = f"""import cofit
consortium = cofit.connect({str(cluster.profile)!r})
scan = consortium.scan("bad")
try:
    scan.export("refused.tsv")
except cofit.CofitError:
    consortium.accept_doubted(scan)
scan.export("accepted.tsv")
"""
    package = Path(__file__).parents[2] / "python/src"
    env = {**os.environ, "PYTHONPATH": str(package), "COFIT_BIN": str(COFIT)}
    subprocess.run([sys.executable, "-c", script], cwd=tmp_path, env=env, check=True)
    assert [it.name for it in tmp_path.glob("*.tsv")] == ["accepted.tsv"]


def test_commands_of_many_scans_leave_out_only_the_doubted_one(cluster, tmp_path):
    def names(table):
        return set(pd.read_csv(table, sep="\t").NAME)

    words = ["lookup", cluster.data.parent / "hit.txt", "--study", "paper", "--out"]
    assert "failed a check" in cluster.run(*words, out := tmp_path / "hit.tsv").stderr
    assert names(out) == {"good"}
    cluster.run(*words, out, "--accept-doubted", "bad")
    assert names(out) == {"good", "bad"}
    for command in "export", "report":
        done = cluster.run("study", command, "paper", "--out", tmp_path / command, check=False)
        assert done.returncode and "failed a check" in done.stderr
        assert list((tmp_path / command).rglob("good*")) and not list(tmp_path.rglob("bad*"))
    assert names(tmp_path / "report/loci.tsv") == {"good"}


def test_the_error_also_concerns_strata_regions_and_fits_of_the_trait(cluster, tmp_path):
    assert checks(cluster, "--pheno", "rint(y)", "--chr", "2") == "failed"
    assert checks(cluster, "--pheno", "sound", "--chr", "2") == "partial"
    assert cluster.scan_status("paper/good")["checks"] == "passed"
    out = ["--out", tmp_path / "out.tsv"]
    done = cluster.run("fit", "--pheno", "y", "--covar", "noise", *out, check=False)
    assert done.returncode and "failed a check" in done.stderr
    cluster.run("scan", "submit", "--pheno", "y", "--chr", "2", "--by", "half", "--name", "halves")
    cluster.run("study", "wait", "halves")
    for command in "meta", "compare":
        done = cluster.run(command, "--study", "halves", *out, check=False)
        assert done.returncode and "failed a check" in done.stderr


def test_a_confirmation_covers_one_trait_until_its_values_change(cluster):
    status = cluster.outcome(cluster.submit("--pheno", "twin"))
    assert status["checks"] == "failed"
    confirm = ["qc", "--confirm", status["id"], "--gateway"]
    assert cofit(*confirm, cluster.config("a-gateway"), check=False).returncode
    cofit(*confirm, cluster.config("b-gateway"))
    assert "has confirmed" in str(cluster.outcome(again := cluster.submit("--pheno", "twin")))
    cluster.results(again)
    assert checks(cluster, "--pheno", "y") == "failed"
    table = read_phenotypes(site := cluster.data / "sites/b")
    write_phenotypes(site, table.assign(twin=(table.twin + 0.001).round(4)))
    assert checks(cluster, "--pheno", "twin") == "failed"


def test_the_page_marks_a_doubted_scan_and_lists_none_of_its_hits(cluster, tmp_path):
    with Browser(tmp_path) as page:
        page.driver.get(link := login_link(cluster, cluster.ids["bad"]))
        page.wait_for("#notices", "probably wrong")
        assert "doubted" in page.text("#state") and not page.text("#downloads")
        page.driver.get(link.partition("#")[0] + "#study=paper")
        assert page.wait_for("#study", "good").count("bad") == 0
        assert page.text("#trait-table").count(HIT) == 1
        page.find("#query-all").send_keys(HIT + "\n")
        page.wait_for("#across-note", "failed a check")
        assert "good" in page.text("#across-rows") and "bad" not in page.text("#across-rows")


def test_a_doubted_scan_is_retired_and_the_page_says_so(cluster, give_archives, tmp_path):  # noqa: F811
    give_archives(cluster)
    cluster.wait(doubted := cluster.submit("--pheno", "y"))
    cluster.wait(sound := cluster.submit("--pheno", "sound"))
    with Browser(tmp_path) as page:
        page.driver.get(link := login_link(cluster, sound))
        page.wait_for_plot()
        cluster.as_approver("ledger", "retire", doubted, sound)
        for _ in "open", "reloaded":
            page.wait_for("#notices", "cofit ledger recall")
            assert "retired" in page.text("#state")
            assert not any(map(page.text, ["#downloads", "#leads", "#explorer"]))
            page.driver.refresh()
        page.driver.get(link.partition("#")[0] + "#traits")
        page.wait_for("#trait-table", "complete, retired")
        cluster.as_approver("ledger", "recall", doubted, sound)
        page.driver.get(link.partition("#")[0] + f"#scan={sound}")
        page.wait_for("#loci", HIT)


def test_the_list_of_traits_marks_a_reduced_scan(tmp_path):
    data = synth(tmp_path / "data", sites=6, people=1800, variants=100)
    rules = {**NO_ADMISSION, "min_group_size": 3}
    with Cluster(data, tmp_path / "state", rules, groups=2) as cluster, Browser(tmp_path) as page:
        cluster.kill(lost := f"{cluster.status()['groups'][1][0]}-gateway")
        reducing = ["--on-site-loss", "reduce", "--site-timeout", "2s"]
        cluster.outcome(scan := cluster.submit("--pheno", "height", *reducing))
        cluster.start(lost)
        until(lambda: not cluster.run("traits").stderr, "the site")
        cluster.run("scan", "resume", scan)
        cluster.wait(scan)
        page.driver.get(login_link(cluster) + "&traits")
        assert "complete, reduced" in page.wait_for("#trait-table", " to 1,")


def test_reports_show_the_gene_tests_of_complete_scans(tmp_path):
    study = Sequenced(tmp_path)
    for first in (1, 2):
        study.table["y"] += study.dosages[study.add("APOB", range(first, study.count, 67))]
    (plan := tmp_path / "plan.csv").write_text("name,pheno\nlipids,y\n")
    with Cluster(study.write_sequenced(), tmp_path / "state", NO_ADMISSION) as cluster:
        cluster.run("study", "submit", plan, "--name", "paper", "--masks")
        cluster.run("study", "report", "paper", "--out", out := tmp_path / "paper")
    assert "APOB" in (out / "index.html").read_text().partition("LOG10P_GENE")[2]
