"""Attacks that no check stops. docs/threat-model.md lists them, and these tests keep it honest."""

import numpy as np
import pytest
from e2e.cluster import Cluster, cofit

from .test_privacy_groups import init_command
from .world import COMMON, LEVELS, SITES, WORLD, Held

PEOPLE, GENOTYPES = WORLD.people, WORLD.genotypes


def test_two_variants_that_differ_in_one_person_show_a_value_but_not_whose(strict):
    published = strict.scan("height")
    copies, weighted = (x["twin"] - x["common0"] for x in (published.copies, published.weighted))
    assert weighted / copies == pytest.approx(PEOPLE.height["f6"], abs=0.01)


def test_missing_calls_can_undo_what_hides_a_difference(strict):
    variant, less = "failed batch", strict.scan("height_less_batch_and_one")
    found = strict.scan("height").copies - less.copies
    assert found[variant] == GENOTYPES.loc["a2", variant]


def test_a_filter_shows_whether_anybody_is_beyond_a_value(strict):
    """Bisection then finds the largest value, at the price of many holds in the audit logs."""
    largest = PEOPLE.level3.max()
    strict.rows("--pheno", "height", "--keep-if", f"level3<{largest + 1e-3}")
    with pytest.raises(Held):
        strict.rows("--pheno", "height", "--keep-if", f"level3<{largest - 1e-3}")


def test_scans_with_and_without_site_intercepts_show_each_sites_allele_counts(standard, data):
    """Rounding the rows only slows this. The rule require_site_intercepts stops this form of it."""

    def mixture(x):
        return standard.scan(x).weighted - standard.scan(x, site_intercepts=True).score

    sums = [mixture(x)[COMMON] for x in LEVELS[:8]] + [standard.scan("level0").copies[COMMON]]
    means = PEOPLE.groupby("site")[LEVELS[:8]].mean().assign(one=1)
    counts = np.linalg.solve(means.T, sums)
    assert np.allclose(counts, [WORLD.copies_at(site) for site in SITES], atol=0.49)

    with Cluster(data, data.parent / "intercepts", {"require_site_intercepts": "true"}) as cluster:
        status = cluster.outcome(cluster.submit("--pheno", "level0"))
        assert status["state"] == "refused" and "require_site_intercepts" in status["reason"]


def test_the_standard_policy_does_not_stop_a_difference_at_three_sites(standard):
    found = standard.scan("level0").copies - standard.scan("level9_less_ten").copies
    assert (found[COMMON] == GENOTYPES.loc[WORLD.among("abcde", [11, 12]), COMMON].sum()).all()


@pytest.mark.parametrize("sites, groups, is_warned", [(4, 1, True), (9, 1, False), (10, 2, False)])
def test_a_small_consortium_is_told_that_its_sites_can_read_each_other(
    tmp_path, sites, groups, is_warned
):
    words = [*init_command(tmp_path, sites), "--groups", groups]
    assert "--policy" in cofit(*words, check=False).stderr
    done = cofit(*words, "--policy", "standard")
    assert done.stdout.count("group  ") == groups and "under 20 carriers" in done.stderr
    assert ("exact allele counts" in done.stderr) == is_warned
