"""An error that a check has found counts against every later scan that has it."""

import numpy as np
from e2e.cohorts import write_phenotypes

from .marker import known_issue, require
from .study import Study, snps

VARIANTS = snps(20) + snps(20, "2")


def with_strong_hit(folder):
    study = Study(folder, VARIANTS, people=1600)
    study.table["y"] = (study.normal() + 0.6 * study.dosages[VARIANTS[3]] - 0.36).round(4)
    return study


def checks(cluster, *arguments):
    status = cluster.outcome(cluster.submit(*arguments))
    assert status["state"] == "complete", status
    return status["checks"]


@known_issue("a finding is kept for one trait")
def test_shuffled_people_count_against_every_trait(start, tmp_path):
    study = with_strong_hit(tmp_path)
    table, at_b = study.table, study.at("b")
    table["weak"] = (study.normal() + 0.1 * study.dosages[VARIANTS[25]]).round(4)
    table.loc[at_b, ["y", "weak"]] = np.roll(table.loc[at_b, ["y", "weak"]], 1, axis=0)
    cluster = start(study.write())
    assert checks(cluster, "--pheno", "y") == "failed"
    found = checks(cluster, "--pheno", "weak")
    require(found == "failed", f"the other trait's checks are {found}")


@known_issue("a finding is kept under a digest of the whole column")
def test_one_corrected_value_does_not_clear_a_reversed_trait(start, tmp_path):
    study = with_strong_hit(tmp_path)
    table, at_b = study.table, study.at("b")
    table.loc[at_b, "y"] *= -1
    cluster = start(study.write())
    assert checks(cluster, "--pheno", "y") == "failed"
    table.loc[at_b.argmax(), "y"] = 0.5
    write_phenotypes(study.data / "sites/b", table[at_b])
    found = checks(cluster, "--pheno", "y", "--chr", "1")
    require(found == "failed", f"the chromosome's checks are {found}")


def test_a_search_does_not_use_steps_that_failed_a_check(start, tmp_path):
    study = with_strong_hit(tmp_path)
    study.table.loc[study.at("b"), "y"] *= -1
    cluster = start(study.write())
    cluster.wait(earlier := cluster.submit("--pheno", "y", "--chr", "1"))
    assert checks(cluster, "--pheno", "y") == "failed"
    words = ["scan", "loci", earlier, "--stepwise", "--out", tmp_path / "signals.tsv"]
    done = cluster.run(*words, check=False)
    assert cluster.run("scan", "list").stdout.count("complete, doubted") > 1
    assert done.returncode and "failed a check" in done.stderr, done.stderr
    assert not (tmp_path / "signals.tsv").exists()
