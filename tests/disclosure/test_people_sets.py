"""No row or column rests on a few of the people who have calls, in the whole scan or in a privacy group."""

import numpy as np
import pandas as pd
import pytest
from e2e.cluster import ConfirmingCluster
from known_issues.study import Study, snps, variant_id

from .test_rules_of_rows import rules

HALVED = ("--chr", "X", "--x-males", "0/1", "--males", "sex=1", "--build", "b38")
SUBSET, AT_THREE_SITES, PILOT_OF_ONE, PILOT_OF_TWELVE, ONE_IN_FULL = (
    range(first, first + 3) for first in range(0, 15, 3)
)
ON_X = range(4000, 4006)


def with_x(folder, sizes):
    """Returns a cohort whose sexes alternate, each person's place at their site, and the variants."""
    variants = snps(400) + snps(len(ON_X), "X", 1_000_000 + 1000 * ON_X[0])
    study = Study(folder, variants, sites=len(sizes), people=sizes)
    row = study.table.groupby(study.home).cumcount().to_numpy()
    study.table["sex"] = 1 + row % 2
    study.table["disease"] = study.random.binomial(1, 0.3, len(row))
    for variant in variants[400:]:
        haploid = 2 * study.random.binomial(1, 0.3, len(row))
        study.dosages[variant] = np.where(study.table.sex == 1, haploid, study.dosages[variant])
    return study, row, variants


def write(study):
    study.write()
    for site in study.sites:
        sexes = study.table[study.at(site)][["IID", "sex"]].rename(columns={"sex": "SEX"})
        sexes.to_csv(study.file("sex.tsv", site), sep="\t", index=False)
        study.file("declarations.toml", site).write_text('sex = "sex.tsv"\n')
    return study.data


def without_frequencies(cluster):
    """The places of the published rows that lack the frequencies in cases and controls."""
    export = cluster.scan("--pheno", "disease", "--site-intercepts", "--case-freq")
    rows = pd.read_csv(export, sep="\t")
    return set(rows.index[(rows.STATUS == "OK") & rows.ALT_FREQ_CASES.isna()])


@pytest.fixture(scope="module")
def batches(tmp_path_factory):
    study, row, variants = with_x(tmp_path_factory.mktemp("batches"), [1000] * 5)
    last = study.at("e")
    called = [
        (SUBSET, row < 80),
        (AT_THREE_SITES, study.at("abc")),
        (PILOT_OF_ONE, row < np.where(last, 1, 500)),
        (PILOT_OF_TWELVE, row < np.where(last, 12, 500)),
        (ONE_IN_FULL, last | (row < 500)),
        (range(400, 403), np.where(last, row == 1, row < 500)),
    ]
    for places, has_call in called:
        for place in places:
            study.dosages[variants[place]][~has_call] = np.nan
    # One person has 7% of the variance among everybody, and half of it in the subset.
    study.table["weight"] = np.where(study.table.index == 77, 20, study.normal())
    study.table["before"] = 5 * study.normal()
    study.table["after"] = study.table.before + study.table.weight
    study.table["rare"] = 1 * ((row >= 20) & (row < np.where(study.at("de"), 32, 21)))
    study.table["old"] = 1 * (row % 5 > 0)
    young_users = np.where(study.at("de"), row % 5 == 0, study.table.index == 5)
    study.table["drug"] = 1 + (young_users | (row % 5 == 1) & (row % 2 == 0) | (row % 5 == 2))
    study.table["ldl"] = study.normal()
    with ConfirmingCluster(write(study), study.folder / "state") as cluster:
        yield cluster, variants


def places_of_few(cluster, trait, *words):
    found = rules(cluster, *words, trait=trait)
    return {place for place, rule in found.items() if rule == "few_people"}


def test_sound_rows_of_a_batch_are_published(batches):
    assert rules(batches[0], "--covar", "age,sex") == {}


@pytest.mark.parametrize(
    "model",
    [["weight"], ["y", "--covar", "weight"], ["after", "--covar", "before"]],
    ids=["trait", "covariate", "residuals"],
)
def test_an_outlier_is_sought_among_the_people_who_have_calls(batches, model):
    assert places_of_few(batches[0], *model) == set(SUBSET)


def test_a_row_needs_ten_cases_who_have_calls(batches):
    assert places_of_few(batches[0], "rare") == set(AT_THREE_SITES)


def test_two_rows_do_not_differ_in_one_user_of_a_drug_where_two_sites_lack_the_variant(batches):
    assert rules(batches[0], "--covar", "drug", trait="ldl") == {}
    for _ in range(2):
        found = rules(batches[0], "--covar", "drug", "--keep-if", "old=1", trait="ldl")
        assert found == dict.fromkeys(AT_THREE_SITES, "earlier_scan")


def test_a_variant_with_such_a_row_cannot_be_conditioned_on(batches):
    cluster, variants = batches
    condition = ["--condition", variant_id(variants[SUBSET[0]])]
    for trait, state in [("weight", "refused"), ("y", "complete")]:
        scan = cluster.submit("--pheno", trait, "--site-intercepts", *condition)
        assert cluster.outcome(scan)["state"] == state


def test_case_frequencies_give_no_mean_that_fills_a_site(batches):
    lacking = without_frequencies(batches[0])
    assert lacking == {*PILOT_OF_ONE, *PILOT_OF_TWELVE, *ONE_IN_FULL, *range(400, 403)}


def test_one_womans_dosages_do_not_fill_a_site_whose_men_are_halved(batches):
    assert rules(batches[0], "--covar", "sex", *HALVED) == dict.fromkeys(ON_X[:3], "few_people")


def test_the_parts_of_a_variant_are_judged_in_each_privacy_group(tmp_path):
    study, row, variants = with_x(tmp_path, [700] * 5 + [600] * 5)
    second = study.at("fghij")
    for place, lacking in enumerate(["abch", "abcfgh"]):
        study.dosages[variants[place]][study.at(lacking) & (row % 10 == 3)] = np.nan
    men = second & (study.table.sex == 1)
    study.dosages[variants[400]][men] = 2 * (study.at("h") & (row == 0))[men]
    study.table["endpoint"] = np.where(study.at("abh"), 0, study.random.binomial(1, 0.3, len(row)))
    with ConfirmingCluster(write(study), tmp_path / "state", groups=2) as cluster:
        assert without_frequencies(cluster) == {0}
        assert rules(cluster, "--covar", "sex", *HALVED) == {ON_X[0]: "rare_sex_or_genotype"}
        condition = ["--condition", variant_id(variants[400])]
        scan = cluster.submit("--pheno", "y", "--site-intercepts", *HALVED, *condition)
        assert cluster.outcome(scan)["state"] == "refused"
        scan = cluster.submit("--pheno", "endpoint", "--site-intercepts", "--case-freq")
        assert "people without weight" in cluster.outcome(scan)["reason"]
