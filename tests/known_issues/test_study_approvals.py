"""A study's approval and consents cover only what their signers were shown."""

import pytest
from disclosure.test_studies import approve, outcome, submit
from e2e.cluster import SMALL_GROUPS, Failed

from .marker import known_issue, require
from .study import Study, variant_id

PLAN = "name pheno\nfirst y\n"


def lacking(folder, sites):
    study = Study(folder, sites=6)
    study.table["y"] = study.table.y.mask(study.at(sites))
    return study


def test_an_approval_does_not_cover_a_pair_with_a_scan_admitted_since(start, tmp_path):
    study = lacking(tmp_path, "de")
    study.table.loc[3, "age"] = 71
    cluster = start(study.write(), SMALL_GROUPS)
    first = submit(cluster, PLAN)["scans"]["first"]
    assert outcome(cluster) == {"first": "held"}
    less = cluster.submit("--pheno", "y", "--covar", "age", "--keep-if", "age<71")
    assert cluster.outcome(less)["state"] == "complete"
    approve(cluster)
    assert outcome(cluster) == {"first": "held"}
    assert f"the same as in scan {less}" in cluster.outcome(first)["reason"]
    cluster.approve(first)
    assert outcome(cluster) == {"first": "complete"}


def test_an_approval_does_not_cover_a_pair_of_two_held_rows(start, tmp_path):
    study = lacking(tmp_path, "e")
    study.table.loc[3, "age"] = 71
    cluster = start(study.write(), SMALL_GROUPS)
    scans = submit(cluster, "name\tpheno\tkeep-if\nfirst\ty\nless\ty\tage<71\n")["scans"]
    assert outcome(cluster) == {"first": "held", "less": "held"}
    assert "under ten people" in cluster.outcome(scans["less"])["reason"]
    with pytest.raises(Failed, match="could expose under ten people: less"):
        approve(cluster)
    assert outcome(cluster) == {"first": "complete", "less": "held"}


def test_a_look_up_is_not_widened_by_the_approval_of_a_later_scan(start, tmp_path):
    study = Study(tmp_path, sites=6)
    study.table["y"] = study.table.y.mask(study.table.index % 4 == 0)
    study.table["less"] = study.table.y.mask(study.table.index == 3)
    cluster = start(study.write(), SMALL_GROUPS)
    (one := tmp_path / "one.txt").write_text(variant_id(next(iter(study.dosages))) + "\n")
    cluster.wait(cluster.submit("--pheno", "less", "--extract", one))
    whole = cluster.submit("--pheno", "y")
    assert cluster.outcome(whole)["state"] == "held"
    cluster.approve(whole)
    cluster.wait(whole)
    widened = cluster.outcome(cluster.submit("--pheno", "less"))
    require(widened["state"] != "complete", "two scans of every variant differ in one person")


@known_issue("a held trait's moments are not pooled, so its outliers are not known")
def test_one_hold_names_a_lacking_site_and_an_outlier_in_the_trait(start, tmp_path):
    study = lacking(tmp_path, "e")
    study.table.loc[11, "y"] = 40
    cluster = start(study.write(), SMALL_GROUPS)
    assert "pair check" in cluster.outcome(held := cluster.submit("--pheno", "y"))["reason"]
    cluster.approve(held)
    require("held by the outlier" not in (cluster.outcome(held)["reason"] or ""), "held again")
