"""No combination of conditioning variants may single out a few people."""

import numpy as np
import pytest
from e2e.cluster import Cluster
from known_issues.study import Study, snps

from .test_conditioning import WOMEN, assert_refused, outcome

VARIANTS = snps(30)
NESTED, BACKWARDS, TOGETHER, IN_WOMEN, AT_TWO_SITES, ENOUGH, BY_SITE = (
    VARIANTS[first : first + 3] for first in range(0, 21, 3)
)
FIVE, (RARE, NEIGHBOUR, COPY_IN_WOMEN) = VARIANTS[21:26], VARIANTS[26:29]
REASON = "too few people from a combination"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("combinations")
    study = Study(folder, VARIANTS, people=600)
    dosages, person = study.dosages, np.arange(3000)
    row, is_man = person % 600, person % 2 == 0
    study.table["sex"] = 2 - is_man

    def nest(variants, others):
        """Gives the last variant the carriers of those before it, and the `others`."""
        haplotype = np.where(others, -1, study.random.integers(0, 10, 3000))
        dosages.update({it: 1.0 * (haplotype == k) for k, it in enumerate(variants[:-1])})
        dosages[variants[-1]] = 1.0 * (haplotype < len(variants) - 1)

    for variants in NESTED, BACKWARDS, TOGETHER, FIVE:
        nest(variants, person == 501)
    dosages[FIVE[0]] = 2 - dosages[FIVE[0]]
    nest(IN_WOMEN, (person == 501) | (row % 20 == 0))
    nest(AT_TWO_SITES, (row == 501) | study.at("ab") & (row % 10 == 0))
    nest(ENOUGH, row >= 596)
    nest(BY_SITE, False)
    dosages[BY_SITE[2]] += dosages[BY_SITE[0]] * study.at("a")
    dosages[RARE], dosages[NEIGHBOUR] = 1.0 * (row // 3 == 100), 1.0 * (row // 5 == 60)
    dosages[COPY_IN_WOMEN][~is_man] = dosages[IN_WOMEN[2]][~is_man]
    with Cluster(study.write(), folder / "state") as cluster:
        yield cluster


def assert_complete(cluster, variants, *words):
    for variant in variants:
        assert (status := outcome(cluster, [variant], *words))["state"] == "complete", status


@pytest.mark.parametrize("variants", [NESTED, BACKWARDS[::-1], FIVE, AT_TWO_SITES, BY_SITE])
def test_conditional_scans_do_not_combine_to_a_few_peoples_genotypes(cluster, variants):
    assert_complete(cluster, variants[:-1])
    assert_refused(outcome(cluster, variants[-1:]), REASON)
    assert_complete(cluster, variants[:-1])


def test_the_variants_of_one_scan_are_combined_too(cluster):
    assert_refused(outcome(cluster, TOGETHER), REASON)


def test_a_combination_is_found_among_the_analysed_and_a_copy_does_not_evade_it(cluster):
    assert_complete(cluster, [*IN_WOMEN, COPY_IN_WOMEN])
    assert_complete(cluster, IN_WOMEN[:2], *WOMEN)
    for variant in IN_WOMEN[2], COPY_IN_WOMEN:
        assert_refused(outcome(cluster, [variant], *WOMEN), REASON)


def test_twenty_other_carriers_are_enough(cluster):
    assert_complete(cluster, ENOUGH)


def test_a_variant_that_is_too_rare_is_in_no_combination(cluster):
    assert_complete(cluster, NESTED[:1])
    assert_refused(outcome(cluster, [RARE]), "carriers")
    assert_complete(cluster, [VARIANTS[29], NEIGHBOUR])
