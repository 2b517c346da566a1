"""No column differs from a combination of other scans' columns in only a few people."""

from e2e.cluster import Cluster
from known_issues.study import Study

STANDARD = {}


def outcome(cluster, words):
    return cluster.outcome(cluster.submit("--pheno", *words.split()))


def test_site_covariates_of_two_scans_do_not_mark_one_person(tmp_path):
    study = Study(tmp_path)
    study.table["first"], study.table["second"] = study.normal(), study.normal()
    study.table.loc[study.at("a"), "second"] = study.table["first"] + (study.table.index == 0)
    with Cluster(study.write(), tmp_path / "state", STANDARD) as cluster:
        assert outcome(cluster, "y --site-covar first")["state"] == "complete"
        status = outcome(cluster, "y --site-covar second")
    assert status["state"] == "held" and "the site covariate second" in status["reason"], status


def test_a_formula_of_two_traits_runs_unless_it_adds_one_person(tmp_path):
    study = Study(tmp_path)
    study.table["z"], study.table["marked"] = study.normal(), 1 * (study.table.index == 7)
    with Cluster(study.write(), tmp_path / "state", STANDARD) as cluster:
        for trait in ["y", "z", "2*y-z/3"]:
            assert outcome(cluster, trait)["state"] == "complete"
        scan = cluster.submit("--pheno", "3*y-z+marked")
        assert "distance check" in cluster.outcome(scan)["reason"]
        cluster.approve(scan)
        assert cluster.outcome(scan)["state"] == "complete"
