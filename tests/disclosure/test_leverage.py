"""The outlier check takes a site's own principal components together."""

from e2e.genetic_cohort import GeneticCohort


def test_several_components_together_do_not_mark_one_pair_of_twins(tmp_path):
    """Six pairs share their components, so nobody has a quarter of any."""
    cohort = GeneticCohort(tmp_path, **dict.fromkeys("abcde", 300))
    cohort.dosages[2:24:4] = cohort.dosages[0:24:4]
    with cohort.start() as cluster:
        status = cluster.outcome(cohort.submit("height --site-pcs 10"))
    assert status["state"] == "held" and "smaller number" in status["reason"], status


def test_chance_does_not_hold_many_components_of_small_sites(tmp_path):
    cohort = GeneticCohort(tmp_path, **dict.fromkeys("abcde", 100))
    with cohort.start() as cluster:
        status = cluster.outcome(cohort.submit("height --site-pcs 20"))
    assert status["state"] == "complete", status
