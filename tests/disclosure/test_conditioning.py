"""A conditioning variant obeys the rules for a row, and is not nearly an earlier one."""

import numpy as np
import pytest
from e2e.cluster import Cluster
from known_issues.study import Study, snps, variant_id

VARIANTS = snps(30)
FIRST, TWIN, FLIPPED, COPY, TWIN_IN_WOMEN, ONE, OTHER, NOT_IN_FIRST, NOT_IN_WOMEN = VARIANTS[:9]
RARE_IN_SECOND = VARIANTS[9]
WOMEN = ("--stratum", "sex=2")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("conditioning")
    study = Study(folder, VARIANTS, sites=10, people=[1200] + [600] * 4 + [300] * 5)
    table, at, dosages = study.table, study.at, study.dosages
    row = table.groupby(study.home).cumcount()
    table["sex"] = row % 2 + 1
    table["varies_at_three"] = np.where(at("abc"), study.normal(), 1.5)
    table["centre"] = np.where(at("abc"), 7, 5)
    three_women = at("abc") & (row == 1)

    def changed(variant, people):
        return np.where(people, (dosages[variant] + 1) % 3, dosages[variant])

    dosages[TWIN], dosages[OTHER] = changed(FIRST, three_women), changed(ONE, three_women)
    dosages[FLIPPED], dosages[COPY] = 2 - dosages[TWIN], dosages[FIRST]
    dosages[TWIN_IN_WOMEN] = changed(FIRST, three_women | (row % 10 == 0))
    dosages[NOT_IN_FIRST][at("bc")] = 0
    dosages[NOT_IN_WOMEN][at("ghij") & (table.sex == 2)] = 0
    dosages[RARE_IN_SECOND][at("ghij")] = 0
    table["in_first"] = 1 * at("abcde")
    with Cluster(study.write(), folder / "state", groups="most") as cluster:
        assert cluster.status()["groups"] == [list("abcde"), list("fghij")]
        assert outcome(cluster, [FIRST])["state"] == "complete"
        yield cluster


def outcome(cluster, variants, *words, trait="y"):
    condition = ",".join(map(variant_id, variants))
    return cluster.outcome(cluster.submit("--pheno", trait, "--condition", condition, *words))


def assert_refused(status, reason):
    assert status["state"] == "refused" and reason in status["reason"], status


@pytest.mark.parametrize("twin", [TWIN, FLIPPED])
def test_a_variant_that_is_nearly_an_earlier_one_is_refused(cluster, twin):
    assert_refused(outcome(cluster, [twin]), f"too few people from {variant_id(FIRST)}")
    assert outcome(cluster, [FIRST])["state"] == "complete"


def test_two_variants_of_one_scan_are_compared(cluster):
    assert_refused(outcome(cluster, [ONE, OTHER]), f"too few people from {variant_id(ONE)}")


def test_an_exact_copy_of_an_earlier_variant_is_allowed(cluster):
    assert outcome(cluster, [COPY])["state"] == "complete"


def test_variants_must_differ_among_the_analysed_people(cluster):
    assert outcome(cluster, [TWIN_IN_WOMEN])["state"] == "complete"
    assert_refused(outcome(cluster, [TWIN_IN_WOMEN], *WOMEN), "too few people")
    assert outcome(cluster, [FIRST], *WOMEN)["state"] == "complete"


@pytest.mark.parametrize(
    "variant, trait, words",
    [
        (NOT_IN_FIRST, "varies_at_three", ["--site-intercepts"]),
        (NOT_IN_FIRST, "y", ["--covar", "centre"]),
        (NOT_IN_WOMEN, "y", WOMEN),
    ],
)
def test_a_variant_needs_carriers_at_three_sites_of_each_set(cluster, variant, trait, words):
    assert_refused(outcome(cluster, [variant], *words, trait=trait), "too few sites")
    assert outcome(cluster, [VARIANTS[20]], *words, trait=trait)["state"] == "complete"
    assert outcome(cluster, [variant])["state"] == "complete"


def test_a_variant_needs_carriers_at_three_sites_of_a_group_that_is_left_out(cluster):
    first_group = ("--keep-if", "in_first=1")
    assert_refused(outcome(cluster, [RARE_IN_SECOND], *first_group), "too few sites")
    assert outcome(cluster, [VARIANTS[20]], *first_group)["state"] == "complete"
