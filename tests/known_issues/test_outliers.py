"""Outliers whose genotypes are published without an approval of their own."""

import shutil

import numpy as np
import pandas as pd
from e2e.test_score_rules import register
from e2e.test_scores import COLUMNS, prepare, write_public

from .marker import known_issue, require
from .study import Study, snps
from .test_disclosure import STANDARD


def outcome(cluster, *options):
    status = cluster.outcome(cluster.submit("--pheno", "weight", "--site-intercepts", *options))
    assert status["state"] in ("held", "complete")
    return status


@known_issue("the subtraction weighs what is left by site, and never by person")
def test_two_scans_do_not_differ_mostly_in_one_outlier(start, tmp_path):
    study = Study(tmp_path, people=1000)
    row = study.table.index
    study.table["kept"] = 1 * (row % 19 > 0)
    # That is a sixth of the variance among everybody, and over 70% among those who are not kept.
    study.table["weight"] = np.where(row == 19, 31, study.normal())
    cluster = start(study.write(), STANDARD)
    assert outcome(cluster)["state"] == "complete"
    state = outcome(cluster, "--keep-if", "kept=1")["state"]
    require(state == "held", "the difference of the two scans is mostly one person")


@known_issue("an approval knows a score only by its name")
def test_new_weights_do_not_inherit_the_approval_of_a_score(start, tmp_path):
    variants = snps(40)
    study = Study(tmp_path, variants)
    study.table["weight"] = np.where(study.table.index == 7, 900, study.normal())
    cluster = start(study.write(), STANDARD)
    register(cluster, {"PGS": variants[:30]})
    held = outcome(cluster, "--no-variants", "--covar", "PGS")
    cluster.as_approver("scan", "approve", held["id"], "--reason", "minute 4")
    cluster.wait(held["id"])
    rows = [(it.chromosome, it.position, it.alt, it.ref, 1) for it in variants[39:]]
    public = write_public(tmp_path / "other.txt", pd.DataFrame(rows, columns=COLUMNS))
    assert prepare(cluster, public, tmp_path / "other.weights")["kept"] == 1
    shutil.move(tmp_path / "other.weights", cluster.data / "scores/PGS.weights")
    cluster.up()
    state = outcome(cluster, "--no-variants", "--covar", "PGS")["state"]
    require(state == "held", "the fit gives the outlier's genotype at another variant")
