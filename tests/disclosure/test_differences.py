"""Attacks that subtract scans whose difference is at many sites, and is yet one site's or one person's.

Sites a to g are of one ancestry. Sites h to j are of another, and hardly carry a third of the variants.
Each attack is first shown to work without the checks.
"""

import json

import numpy as np
import pandas as pd
import pytest
from e2e.cluster import NO_ADMISSION, Cluster, ConfirmingCluster, until
from e2e.settings import amend
from known_issues.study import Study, snps, variant_id
from known_issues.test_differences import draw as draw_specific

VARIANTS = snps(240)
SPECIFIC, LACKED = slice(0, 80), slice(80, 100)
OWN = ("--site-intercepts",)
CONDITION = ("--condition", variant_id(VARIANTS[-1]))
REASON = "mostly at one site, at over 1% of the variants"


def draw(folder):
    study = Study(folder, VARIANTS, sites=10, people=[1200] + [500] * 9)
    table, at, normal = study.table, study.at, study.normal
    row = table.groupby(study.home).cumcount().to_numpy()
    for variant in VARIANTS[SPECIFIC]:
        study.dosages[variant][at("hij")] = 0
    for variant in VARIANTS[LACKED]:
        study.dosages[variant][at("ij")] = np.nan
    table["and_a_few"] = 1 * ~(at("a") | (row < 23))
    table["and_others"] = 1 * ~at("aij")
    table["and_lackers"] = 1 * ~(at("a") & (row == 7) | at("ij") & (row < 10))
    table["at_random"] = 1 * (row % 5 > 0)
    table["region"] = np.select([at("aij"), row % 3 == 0, row % 3 == 1], [0, 1, 2], 3)
    table["similar"] = 0.97 * table.y + 0.24 * normal()
    table["disguised"] = table.y + table.age
    table["redrawn"] = np.where(at("aij"), normal(), table.y)
    table["drug"] = np.where(at("aij"), table.y + normal(), np.nan)
    table["unrelated"], table["case"] = normal(), 1 * (normal() > 0.3)
    table["and_their_cases"] = 1 * ~(at("aij") & (table.case == 1))
    table["rare"] = 1 * (row % np.where(at("a"), 50, 25) == 0)
    table["and_rare_cases"] = 1 * ~(at("aij") & (table.rare == 1) & (row > 50))
    table["level"] = row % 70
    table["by_level"] = table.y + 10 * normal()[table.level]
    table["at_most_sites"] = np.where(at("aij") & (row >= 40), np.nan, normal())
    table["at_seven"] = np.where(at("aij"), np.nan, normal())
    table["conditioned"] = table.y + 5 * study.dosages[VARIANTS[-1]]
    return study


@pytest.fixture(scope="module")
def study(tmp_path_factory):
    study = draw(tmp_path_factory.mktemp("differences"))
    study.write()
    for site in "bcdefgh":
        table = pd.read_csv(path := study.file("phenotypes.tsv", site), sep="\t")
        table.drop(columns="drug").to_csv(path, sep="\t", index=False, na_rep="NA")
    return study


@pytest.fixture(scope="module")
def unchecked(study):
    with ConfirmingCluster(
        study.data, study.folder / "unchecked", NO_ADMISSION, groups=1
    ) as cluster:
        yield cluster


@pytest.fixture
def cluster(study, tmp_path):
    with ConfirmingCluster(study.data, tmp_path / "state", register="age") as cluster:
        yield cluster


def outcome(cluster, trait, *words):
    return cluster.outcome(cluster.submit("--pheno", trait, *OWN, *words))


def rows(cluster, trait, *words):
    status = outcome(cluster, trait, *words)
    assert status["state"] == "complete", status["reason"]
    return pd.read_csv(cluster.results(status["id"]), sep="\t")


def scores(cluster, *scan):
    """Each variant's sum of dosage times residual, but for a factor near one."""
    table = rows(cluster, *scan)
    return (table.BETA / table.SE**2).to_numpy()


def correlation_with_site_a(study, found, variants):
    y = study.table.y[study.at("a")]
    own = [study.dosages[variant][study.at("a")] @ (y - y.mean()) for variant in VARIANTS[variants]]
    return np.corrcoef(own, found[variants])[0, 1]


def assert_held(cluster, *scan):
    status = outcome(cluster, *scan)
    assert (status["state"], status["published"]) == ("held", 0), status
    return status


@pytest.mark.parametrize(
    "second, variants, least",
    [
        (("y", "--keep-if", "and_a_few=1"), slice(None), 0.88),
        (("y", "--keep-if", "and_others=1"), SPECIFIC, 0.99),
        (("similar", "--keep-if", "and_others=1"), SPECIFIC, 0.85),
        (("disguised", "--covar", "age", "--keep-if", "and_others=1"), SPECIFIC, 0.99),
        (("conditioned", *CONDITION, "--keep-if", "and_others=1"), SPECIFIC, 0.97),
        (("by_level", "--cat-covar", "level", "--keep-if", "and_others=1"), SPECIFIC, 0.9),
        (("redrawn",), SPECIFIC, 0.55),
    ],
    ids=[
        "a few of the others",
        "another ancestry",
        "a similar trait",
        "a disguise",
        "a variant",
        "many levels",
        "new values",
    ],
)
def test_two_scans_do_not_give_one_sites_scores(study, unchecked, cluster, second, variants, least):
    found = scores(unchecked, "y") - scores(unchecked, *second)
    assert correlation_with_site_a(study, found, variants) > least
    rows(cluster, "y")
    assert_held(cluster, *second)


def test_two_unrelated_traits_do_not_give_the_alleles_of_one_sites_cases(cluster):
    rows(cluster, "y")
    assert REASON in assert_held(cluster, "unrelated", "--keep-if", "and_their_cases=1")["reason"]


def test_nor_does_a_trait_that_the_site_mostly_lacks(cluster):
    rows(cluster, "y", "--keep-if", "case=1")
    assert REASON in assert_held(cluster, "at_most_sites", "--keep-if", "case=1")["reason"]


def test_two_scans_do_not_differ_by_one_sites_few_cases(cluster):
    rows(cluster, "rare")
    assert REASON in assert_held(cluster, "rare", "--keep-if", "and_rare_cases=1")["reason"]


def test_a_large_site_is_not_asked_about_values_that_are_missing_at_random(tmp_path):
    study = Study(tmp_path, VARIANTS, people=[7000] + [500] * 4)
    for variant, frequency in zip(VARIANTS, np.geomspace(0.01, 0.2, len(VARIANTS))):
        study.dosages[variant] = 1.0 * study.random.binomial(2, frequency, len(study.home))
    study.table["bmi"] = np.where(study.normal() > 1.4, np.nan, study.normal())
    with Cluster(study.write(), tmp_path / "state") as cluster:
        rows(cluster, "y")
        rows(cluster, "y", "--covar", "bmi")


@pytest.mark.parametrize("order", ["y w total", "w total y", "total y w", "y w noisy"])
def test_a_sum_of_two_traits_does_not_disguise_one(tmp_path, order):
    """Only site a carries some variants, of the three sites that lack `w`."""
    study, _ = draw_specific(tmp_path)
    table = study.table
    table["w"] = np.where(study.at("aef"), np.nan, study.normal())
    table["total"] = table.y + 3 * table.w
    table["noisy"] = table.total + 0.2 * study.normal()
    with Cluster(study.write(), tmp_path / "state") as cluster:
        states = [outcome(cluster, trait)["state"] for trait in order.split()]
    assert states == ["complete", "complete", "held"]


def test_the_order_of_the_two_scans_does_not_matter(cluster):
    rows(cluster, "y", "--keep-if", "and_others=1")
    assert REASON in assert_held(cluster, "y")["reason"]


def test_a_site_covariate_does_not_give_one_sites_association_with_it(cluster):
    rows(cluster, "y")
    assert REASON in assert_held(cluster, "y", "--site-covar", "drug")["reason"]


@pytest.mark.parametrize("order", ["0123", "1230"])
def test_everyone_less_three_regions_is_not_one_site(study, unchecked, cluster, order):
    scans = {"0": ("y",), **{region: ("y", "--stratum", f"region={region}") for region in "123"}}
    everyone, *regions = (scores(unchecked, *scan) for scan in scans.values())
    assert correlation_with_site_a(study, everyone - sum(regions), SPECIFIC) > 0.98
    for name in order[:-1]:
        rows(cluster, *scans[name])
    assert_held(cluster, *scans[order[-1]])


def test_one_person_is_not_hidden_by_people_at_sites_without_the_variant(study, unchecked, cluster):
    def alleles(cluster, *scan):
        table = rows(cluster, *scan)
        return (2 * table.N_CALLED * table.ALT_FREQ).round().to_numpy()[:100]

    scans = ("y",), ("unrelated", "--keep-if", "and_lackers=1")
    victim = [study.dosages[variant][7] for variant in VARIANTS[:100]]
    assert list(alleles(unchecked, *scans[0]) - alleles(unchecked, *scans[1])) == victim
    assert np.isnan(alleles(cluster, *scans[0]) - alleles(cluster, *scans[1])).all()


def test_a_plain_scan_less_one_groups_scan_of_a_similar_trait_is_not_one_site(tmp_path):
    """The second group cannot vote on the second scan, so the first must protect it."""
    study = Study(tmp_path, VARIANTS, sites=10, people=[700] * 5 + [600] * 5)
    study.table["similar"] = 0.97 * study.table.y + 0.24 * study.normal()
    others = study.at("ghij")
    for variant in VARIANTS[SPECIFIC]:
        study.dosages[variant][others] = study.table.index[others] % 200 == 0
    with Cluster(study.write(), tmp_path / "state", groups=2) as cluster:
        found = scores(cluster, "y") - scores(cluster, "similar", "--sites", "a,b,c,d,e")
    assert np.isnan(found[SPECIFIC]).all() and not np.isnan(found[SPECIFIC.stop :]).any()


def test_sound_scans_are_not_held_and_lose_no_row(cluster):
    for scan in [
        ("y",),
        ("y", "--keep-if", "at_random=1"),
        ("similar", "--covar", "age"),
        ("at_seven",),
    ]:
        assert set(rows(cluster, *scan).STATUS) == {"OK"}, scan


def test_only_the_site_that_dominates_is_asked_and_only_once(study, cluster):
    def consent(site, *words):
        config = cluster.config(f"{site}-gateway")
        return json.loads(
            cluster.run("history", "consent", "--config", config, *words, "--json").stdout
        )

    cluster.down()
    for site in study.sites:
        amend(cluster.config(f"{site}-gateway"), delegate_consent=False)
    cluster.up()
    rows(cluster, "y")
    held = assert_held(cluster, *(second := ("y", "--keep-if", "and_others=1")))
    cluster.approve(held["id"])
    assert cluster.outcome(held["id"])["state"] == "held"
    assert [site for site in study.sites if consent(site)["requests"]] == ["a"]
    consent("a", held["id"])
    until_complete = lambda: cluster.scan_status(held["id"])["state"] == "complete"
    until(until_complete, "the scan to run")
    for scan in (second, ("y",), (*second, "--covar", "age")):
        assert set(rows(cluster, *scan).STATUS) == {"OK"}


def test_a_dosage_that_is_the_same_for_everybody_exposes_no_site(tmp_path):
    study = Study(tmp_path, VARIANTS[:40], people=600)
    study.table["kept"] = 1 * (study.table.index % 600 >= 40)
    for variant in VARIANTS[:20]:
        study.dosages[variant][study.table.kept == 0] = 1
    with Cluster(study.write(), tmp_path / "state") as cluster:
        rows(cluster, "y")
        rows(cluster, "y", "--keep-if", "kept=1")


def test_people_without_a_call_hide_nobody(tmp_path):
    study = draw(tmp_path)
    row = study.table.groupby(study.home).cumcount()
    study.table["kept"] = 1 * ~(study.at("ahi") & (row < 12))
    for variant in VARIANTS[SPECIFIC]:
        study.dosages[variant][study.at("a") & (row > 0) & (row < 300)] = np.nan
    with Cluster(study.write(), tmp_path / "state") as cluster:
        rows(cluster, "y")
        status = outcome(cluster, "unrelated", "--keep-if", "kept=1")
        if status["state"] != "held":
            table = pd.read_csv(cluster.results(status["id"]), sep="\t")
            assert set(table.STATUS[SPECIFIC]) == {"WITHHELD"}
