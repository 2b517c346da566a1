"""No row, and no difference of two, is one site's own. The tests on a cluster share one history."""

import numpy as np
import pytest
from e2e.cluster import SMALL_GROUPS, Cluster, ConfirmingCluster
from known_issues.study import Study, snps, variant_id
from oracle import read_results

OWN = ("--site-intercepts",)
VARIANTS = snps(30)
# Three variants each, which the tests keep from most sites of the second group in different ways.
NOT_HELD, NOT_CARRIED, NOT_IN_WOMEN, NOT_IN_FIRST = (VARIANTS[k : k + 3] for k in (0, 3, 6, 9))
ORDINARY = {variant_id(variant) for variant in VARIANTS[12:]}
FIRST, SECOND = "abcde", "fghij"


def draw(folder):
    study = Study(folder, VARIANTS, sites=10, people=[1200] + [600] * 4 + [300] * 5)
    table, at, normal = study.table, study.at, study.normal
    row = table.groupby(study.home).cumcount()
    table["sex"] = row % 2 + 1
    table["filled"] = np.where(at("a"), normal(), -1000)
    table["lopsided"] = np.where(at("a") | (row < 8), normal(), np.nan)
    table["at_three"] = np.where(at("abc") & (row % 7 > 0), normal(), np.nan)
    table["in_first"] = np.where(at(FIRST), normal(), np.nan)
    table["at_seven"] = np.where(at("efg"), np.nan, normal())
    table["varies_at_three"] = np.where(at("abc"), normal(), 1.5)
    table["unit_at_three"] = normal() * np.where(at("abc"), 1000, 1)
    table["derived"] = np.where(at("a"), 120 + 20 * normal(), 2 * table.age + 1)
    table["weight"] = (70 + 9 * normal()) * np.where(at("ab"), 1000, 1)
    table["array"] = np.where(at("ab"), 3, 2)
    table["centre"] = np.where(at("abc"), 7, 5)
    # Sites without a case are left out by their intercepts.
    table["rare"] = np.where(row % 11 > 0, row.isin([298, 399]) & at(FIRST), np.nan)
    table["rare_at_four"] = np.where(row % 13 > 0, (row % 400 == 398) & at("abcd"), np.nan)
    for variant in NOT_HELD:
        study.dosages[variant][at("ghij")] = np.nan
    for variant in NOT_CARRIED:
        study.dosages[variant][at("ghij")] = 0
    for variant in NOT_IN_WOMEN:
        study.dosages[variant][at("ghij") & (table.sex == 2)] = 0
    for variant in NOT_IN_FIRST:
        study.dosages[variant][at("bcde")] = 0
    return study


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("one-site")
    with ConfirmingCluster(draw(folder).write(), folder / "state", groups="most") as cluster:
        assert cluster.status()["groups"] == [list(FIRST), list(SECOND)]
        yield cluster


def outcome(cluster, trait, *words):
    return cluster.outcome(cluster.submit("--pheno", trait, *words))


def fitted(cluster, trait, *words):
    """The ids of the variants that get an estimate in a scan that needs no approval."""
    status = outcome(cluster, trait, *words)
    assert status["state"] == "complete", status["reason"]
    rows = read_results(cluster.results(status["id"]))
    return {row["ID"] for row in rows if row["STATUS"] == "OK"}


def assert_refused(cluster, reason, *words):
    status = outcome(cluster, "y", *words)
    assert status["state"] == "refused" and reason in status["reason"], status


def assert_withheld(found, *variants):
    assert ORDINARY <= found
    assert not found & {variant_id(variant) for some in variants for variant in some}


@pytest.mark.parametrize(
    "trait, reason",
    [
        ("filled", "the trait filled varies almost only at one or two sites"),
        ("lopsided", "who is analysed is almost only people of one or two sites"),
        ("at_three", "who is analysed is at fewer sites than a privacy group has"),
        ("rare_at_four", "who has weight in the fit is at fewer sites than a privacy group has"),
    ],
)
def test_a_trait_that_few_sites_supply_runs_only_with_their_consent(cluster, trait, reason):
    status = outcome(cluster, trait, *OWN)
    assert (status["state"], status["published"]) == ("held", 0)
    assert f"held by the share check: {reason}" in status["reason"]
    cluster.approve(status["id"])  # A local cluster's sites leave consent to the approver.
    assert cluster.outcome(status["id"])["state"] == "complete"


@pytest.mark.parametrize(
    "words, reason",
    [
        (("y", "--covar", "weight", *OWN), "the covariate weight is not shared"),
        (("y", "--covar", "array"), "the covariate array is not shared"),
        (("derived", "--covar", "age", *OWN), "the trait is not shared"),
        (("derived", "--site-covar", "age", *OWN), "the trait is not shared"),
    ],
)
def test_a_combination_of_columns_that_two_sites_supply_is_refused(cluster, words, reason):
    status = outcome(cluster, *words)
    assert (status["state"], status["published"]) == ("refused", 0)
    assert reason in status["reason"]


@pytest.mark.parametrize(
    "words", [("varies_at_three", *OWN), ("unit_at_three", *OWN), ("y", "--covar", "centre")]
)
def test_a_variant_needs_carriers_at_three_of_the_sites_that_supply_a_column(cluster, words):
    assert_withheld(fitted(cluster, *words), NOT_IN_FIRST)


def test_two_traits_do_not_differ_by_the_one_site_of_a_group_that_has_a_variant(cluster):
    assert_withheld(fitted(cluster, "in_first", *OWN), NOT_HELD, NOT_CARRIED)
    assert len(fitted(cluster, "y", *OWN)) == len(VARIANTS)


def test_a_trait_that_three_sites_lack_loses_no_row_to_another_traits_scan(cluster):
    """The two scans show the allele counts of those sites, as the threat model says."""
    assert len(fitted(cluster, "y", *OWN)) == len(VARIANTS)
    assert fitted(cluster, "at_seven", *OWN) >= {variant_id(it) for it in NOT_HELD + NOT_CARRIED}


def test_a_stratum_does_not_differ_by_one_site_from_its_scan_without_a_group(cluster):
    women, men = (("y", *OWN, "--stratum", f"sex={sex}") for sex in (2, 1))
    assert_withheld(fitted(cluster, *women), NOT_IN_WOMEN)
    assert len(fitted(cluster, *men)) == len(VARIANTS)


def test_a_trait_with_one_case_in_500_needs_no_approval(cluster):
    assert ORDINARY <= fitted(cluster, "rare", "--covar", "age,sex", *OWN)


def test_all_sites_less_two_groups_are_not_one_site(tmp_path):
    study = Study(tmp_path, sites=9, people=range(250, 205, -5))
    study.table.loc[study.at("hi") | (study.table.index % 5 == 0), "y"] = np.nan
    with Cluster(study.write(), tmp_path / "state", SMALL_GROUPS) as cluster:
        first, second, third = cluster.status()["groups"]
        assert third == list("ghi")
        assert len(fitted(cluster, "y", *OWN)) == len(study.dosages)
        assert fitted(cluster, "y", *OWN, "--sites", ",".join(first))
        status = outcome(cluster, "y", *OWN, "--sites", ",".join(second))
        assert (status["state"], status["published"]) == ("held", 0)
        assert "has been scanned on other sets of sites" in status["reason"]
        cluster.approve(status["id"])
        assert cluster.outcome(status["id"])["state"] == "complete"


@pytest.mark.parametrize("option", [(), ("--case-freq",)])
def test_two_scans_do_not_differ_by_nearly_one_sites_cases(tmp_path, option):
    study = Study(tmp_path, sites=8, people=600)
    table, cases = study.table, np.repeat([200] * 6 + [2, 2], 600)
    table["case"], table["kept"] = 1 * (table.index % 600 < cases), 1 * ~study.at("fgh")
    with Cluster(study.write(), tmp_path / "state", {}) as cluster:
        assert fitted(cluster, "case", *OWN, *option)
        status = outcome(cluster, "case", *OWN, *option, "--keep-if", "kept=1")
        assert (status["state"], status["published"]) == ("held", 0)
        assert "the trait case has been scanned on other sets of sites" in status["reason"]
        cluster.approve(status["id"])
        assert cluster.outcome(status["id"])["state"] == "complete"


def test_a_row_is_not_one_sites_own_where_the_other_large_sites_lack_it(tmp_path):
    study = Study(tmp_path, VARIANTS, sites=6, people=1000)
    row = study.table.groupby(study.home).cumcount()
    study.table.loc[(row >= 950) | study.at("ef") & (row >= 20), "y"] = np.nan
    for variant in VARIANTS[:6]:
        study.dosages[variant][study.at("abc")] = np.nan
    for variant in VARIANTS[6:12]:
        study.dosages[variant][study.at("abc") & (row >= 10)] = np.nan
    # Other large sites still have these.
    for variant in VARIANTS[12:18]:
        study.dosages[variant][study.at("a") | (row % 3 == 0)] = np.nan
    with Cluster(study.write(), tmp_path / "state") as cluster:
        assert_withheld(fitted(cluster, "y", *OWN), VARIANTS[:12])
        for dominated in (VARIANTS[0], VARIANTS[6]):
            assert_refused(cluster, "too few sites", *OWN, "--condition", variant_id(dominated))
        for shared in (VARIANTS[12], VARIANTS[20]):
            assert fitted(cluster, "y", *OWN, "--condition", variant_id(shared))


def test_a_variant_needs_three_carrying_sites_for_a_combination_of_covariates(tmp_path):
    study = Study(tmp_path, VARIANTS, sites=6)
    derived = 2 * study.table.age + 1
    study.table["derived"] = np.where(study.at("abc"), 110 + 17 * study.normal(), derived)
    study.dosages[VARIANTS[0]][study.at("bc")] = 0
    with Cluster(study.write(), tmp_path / "state") as cluster:
        assert len(fitted(cluster, "y", *OWN, "--covar", "derived")) == len(VARIANTS)
        both = (*OWN, "--covar", "age,derived")
        assert_withheld(fitted(cluster, "y", *both), VARIANTS[:1])
        assert_refused(cluster, "too few sites", *both, "--condition", variant_id(VARIANTS[0]))


def write_offsets(study, offsets):
    for site in study.sites:
        names = " ".join(f"{name}_{name}" for name in study.ids(site))
        for name, values in offsets.items():
            cells = " ".join(map(str, values[study.at(site)]))
            study.file(f"{name}_1.loco", site).write_text(f"FID_IID {names}\n1 {cells}\n")
            study.file(f"{name}_pred.list", site).write_text(f"y {name}_1.loco\n")


def test_a_variant_needs_carriers_at_three_of_the_sites_that_supply_an_offset(tmp_path):
    study = Study(tmp_path, VARIANTS, sites=6)
    for variant in NOT_IN_FIRST:
        study.dosages[variant][study.at("bc")] = 0
    data = study.write()
    offsets = {"some": np.where(study.at("abc"), 0.3 * study.normal(), 0), "all": study.normal()}
    write_offsets(study, offsets)
    with Cluster(data, tmp_path / "state") as cluster:
        for words in (OWN, ()):
            assert len(fitted(cluster, "y", "--offsets", "all", *words)) == len(VARIANTS)
            assert_withheld(fitted(cluster, "y", "--offsets", "some", *words), NOT_IN_FIRST)
        rare, common = (("--condition", variant_id(it)) for it in (NOT_IN_FIRST[0], VARIANTS[20]))
        assert_refused(cluster, "too few sites", *OWN, "--offsets", "some", *rare)
        assert fitted(cluster, "y", *OWN, "--offsets", "some", *common)
        assert fitted(cluster, "y", *OWN, "--offsets", "all", *rare)


def test_an_offset_that_varies_at_one_or_two_sites_is_refused(tmp_path):
    study = Study(tmp_path, VARIANTS, sites=6, people=400)
    data, constants = study.write(), {"a": 0.1, "ab": 0.2, "abc": 0.3}
    offsets = {at: np.where(study.at(at), 0.3 * study.normal(), k) for at, k in constants.items()}
    write_offsets(study, offsets)
    with Cluster(data, tmp_path / "state") as cluster:
        for sites in ("a", "ab"):
            assert_refused(cluster, "the offsets are not shared", *OWN, "--offsets", sites)
        assert len(fitted(cluster, "y", *OWN, "--offsets", "abc")) == len(VARIANTS)


def test_a_rerun_says_that_one_site_may_have_nearly_all_the_information(tmp_path):
    study = Study(tmp_path, VARIANTS, sites=10, people=1000)
    row = study.table.groupby(study.home).cumcount()
    study.table.loc[(row >= 950) | study.at("de") & (row >= 30), "y"] = np.nan
    for variant in VARIANTS[:10]:
        study.dosages[variant][study.at("ab")] = np.nan
    with Cluster(study.write(), tmp_path / "state", groups="most") as cluster:
        cluster.kill("j-gateway")
        status = outcome(cluster, "y", *OWN, "--on-site-loss", "reduce", "--site-timeout", "5s")
    assert "10 variants by" in status["reason"] and "nearly all the information" in status["reason"]
