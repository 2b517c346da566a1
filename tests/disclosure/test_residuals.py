"""Covariates that nearly determine a trait do not leave it to one person or one site."""

from dataclasses import replace

import numpy as np
import pytest
from e2e.cluster import ConfirmingCluster
from known_issues.study import Study

from .test_shares import MODEL, statuses


@pytest.mark.parametrize("fault", ["none", "a mistyped value", "one site's rounding"])
def test_a_trait_given_what_it_was_computed_from(tmp_path, fault):
    study = Study(tmp_path, sites=6)
    table = study.table
    table["total"], table["fats"] = (5.8 + study.normal()).round(2), (4 + study.normal()).round(2)
    table["ldl"] = (table.total - table.fats / 2.2).round(2)
    if fault == "a mistyped value":
        # Without these lesser errors, the distance check would hold the scan.
        lesser = 0.2 * (table.index % 60 == 0)
        table["ldl"] = (table.ldl + lesser + (table.index == 7)).round(2)
    elif fault == "one site's rounding":
        table["ldl"] = table.ldl.mask(study.at("c"), table.ldl.round(1))
    with ConfirmingCluster(study.write(), tmp_path / "state") as cluster:
        for more in [], ["--site-intercepts"]:
            scan = cluster.submit("--pheno", "ldl", "--covar", "total,fats", *more)
            status = cluster.outcome(scan)
            if fault == "none":
                assert status["state"] == "complete", status["reason"]
            else:
                assert (status["state"], status["published"]) == ("refused", 0), status["reason"]
                assert "the trait is not shared" in status["reason"]


@pytest.mark.parametrize("is_binary", [False, True])
def test_a_row_is_withheld_if_the_covariates_leave_the_trait_to_one_of_its_holders(
    tmp_path, is_binary
):
    """Sites e and f derive the trait from the covariate. Only they and d hold ten of the variants."""
    study = Study(tmp_path, sites=6, people=2000)
    table = study.table
    table["marker"] = study.normal() + np.where(study.at("ef"), 2.5, 0) * (-1) ** table.index
    noise = study.random.logistic(size=len(table))
    table["y"] = (table.marker + noise * np.where(study.at("ef"), 0.15, 1)).round(3)
    if is_binary:
        table["marker"] *= np.where(study.at("ef"), 2, 0.2)
        table["y"] = 1 * (2 * table.marker + noise > 0)
    for variant in list(study.dosages)[:10]:
        study.dosages[variant][study.at("abc")] = np.nan
    with ConfirmingCluster(study.write(), tmp_path / "state") as cluster:
        assert statuses(cluster) == ["OK"] * 30
        for site_intercepts in True, False:
            model = replace(MODEL, covar=["marker"], site_intercepts=site_intercepts)
            assert statuses(cluster, model) == ["WITHHELD"] * 10 + ["OK"] * 20


@pytest.mark.parametrize("exceptions", [3, 12])
def test_a_diagnosis_that_a_covariate_gives_for_all_but_a_few_people(tmp_path, exceptions):
    study = Study(tmp_path, sites=6)
    table = study.table
    is_exception = table.index % (len(table) // exceptions) == 0
    is_high = (study.normal() > 0.5) & ~is_exception
    table["marker"] = (10 * is_high + study.normal() * ~is_exception).round(2)
    table["y"] = 1 * (is_high | is_exception)
    with ConfirmingCluster(study.write(), tmp_path / "state") as cluster:
        for more in [], ["--site-intercepts"]:
            status = cluster.outcome(cluster.submit("--pheno", "y", "--covar", "marker", *more))
            wanted = ("refused", 0) if exceptions == 3 else ("complete", 30)
            assert (status["state"], status["estimates"]) == wanted, status["reason"]
