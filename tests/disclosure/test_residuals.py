"""Covariates that nearly determine a trait do not leave it to one person or one site."""

import pytest
from e2e.cluster import Cluster
from known_issues.study import Study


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
    with Cluster(study.write(), tmp_path / "state") as cluster:
        for more in [], ["--site-intercepts"]:
            scan = cluster.submit("--pheno", "ldl", "--covar", "total,fats", *more)
            status = cluster.outcome(scan)
            if fault == "none":
                assert status["state"] == "complete", status["reason"]
            else:
                assert (status["state"], status["published"]) == ("refused", 0), status["reason"]
                assert "the trait is not shared" in status["reason"]
