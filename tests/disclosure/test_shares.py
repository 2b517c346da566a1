"""No scan, no row and no difference of two is nearly one site's own, unless that site consents."""

from e2e.cluster import Cluster
from known_issues.study import Study

from .test_one_site import OWN, fitted, outcome


def assert_runs_only_once_approved(cluster, reason, *words):
    status = outcome(cluster, "y", *OWN, *words)
    assert (status["state"], status["published"]) == ("held", 0)
    assert f"held by the share check: {reason}" in status["reason"]
    cluster.approve(status["id"])
    status = cluster.outcome(status["id"])
    assert (status["state"], status["estimates"]) == ("complete", 30)


def test_a_registered_site_covariate_does_not_give_one_sites_own_scan(tmp_path):
    study = Study(tmp_path, people=1000)
    study.table["statin"] = study.random.binomial(1, 0.2, 5000)
    study.table["y"] = study.table.y.where(study.at("a") | (study.table.statin == 0))
    with Cluster(study.write(), tmp_path / "state", {}, register="statin") as cluster:
        assert len(fitted(cluster, "y", *OWN)) == 30
        reason = "the site covariate statin varies almost only at one or two sites"
        assert_runs_only_once_approved(cluster, reason, "--site-covar", "statin")


def test_a_scan_is_held_if_the_largest_site_has_nearly_all_of_its_people(tmp_path):
    study = Study(tmp_path, sites=6, people=[7700, *[460] * 5])
    is_measured = study.at("a") | (study.table.groupby(study.home).cumcount() < 77)
    study.table["y"] = study.table.y.where(is_measured)
    with Cluster(study.write(), tmp_path / "state", {}) as cluster:
        assert_runs_only_once_approved(cluster, "who is analysed is almost only people of one")
        assert len(fitted(cluster, "y", *OWN, "--covar", "age")) == 30
