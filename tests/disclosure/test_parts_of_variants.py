"""The rules of `--coding` and `--case-freq`. Each variant here breaks one rule and no other."""

import numpy as np
import pandas as pd
import pytest
from e2e.cluster import Cluster
from known_issues.study import Study, snps, variant_id

ONE_GROUP = {"min_group_size": 100}
AUTOSOMAL, ON_X = snps(12), snps(20, "X", 10_000_000)
COMMON = AUTOSOMAL[0]
# At each site, the people who have the rare genotype.
GENOTYPES = {
    "few ALT homozygotes": (AUTOSOMAL[1], 2, [2] * 8),
    "few REF homozygotes": (AUTOSOMAL[2], 0, [2] * 8),
    "few heterozygotes": (AUTOSOMAL[3], 1, [2] * 8),
    "homozygotes at two sites": (AUTOSOMAL[4], 2, [50, 50]),
    "nearly all homozygotes at one site": (AUTOSOMAL[5], 2, [200, 7, 7]),
}
# Only site f has homozygotes among the last three sites.
UNEVEN = AUTOSOMAL[6]
# At each site, the carriers who have this status.
CARRIERS = {
    "few cases": (AUTOSOMAL[7], 1, [2] * 8),
    "few controls": (AUTOSOMAL[8], 0, [2] * 8),
    "nearly all cases' alleles at one site": (AUTOSOMAL[9], 1, [150, 7, 7]),
    "enough only with a site of a few cases": (AUTOSOMAL[10], 1, [6, 6, 6, 0, 0, 0, 0, 4]),
}


def choose(study, counts, among=True):
    people = [np.flatnonzero(study.at(site) & among) for site in study.sites]
    return np.concatenate([study.random.choice(it, n, False) for it, n in zip(people, counts)])


@pytest.fixture(scope="module")
def data(tmp_path_factory):
    study = Study(tmp_path_factory.mktemp("parts"), AUTOSOMAL + ON_X, sites=8, people=600)
    table, random, size = study.table, study.random, len(study.home)
    table["case"] = np.isin(np.arange(size), choose(study, [200] * 7 + [8])) * 1
    table["sex"] = random.integers(1, 3, size)
    table["partial"] = table.y.mask(study.at("fgh"))
    table["edited"] = table.y + study.normal() * study.at("fgh")
    table["kept"] = 1
    table.loc[choose(study, [5] * 8, table.case == 0), "kept"] = 0
    table.loc[choose(study, [1] * 3, table.case == 1), "kept"] = 0
    for variant, genotype, counts in [*GENOTYPES.values(), (UNEVEN, 2, [20] * 6)]:
        study.dosages[variant] = random.choice([d for d in (0.0, 1.0, 2.0) if d != genotype], size)
        study.dosages[variant][choose(study, counts)] = genotype
    for variant, status, counts in CARRIERS.values():
        study.dosages[variant][table.case == status] = 0
        study.dosages[variant][choose(study, counts, table.case == status)] = 1
    for variant, frequency in zip(ON_X, [0.4, 0.03] + [0.3] * 18):
        first, second = random.random((2, size)) < frequency
        study.dosages[variant] = 1.0 * first + np.where(table.sex == 1, first, second)
    # Artefacts of calling leave one homozygous female, whether of ALT or of REF.
    for variant, genotype in zip(ON_X[2:4], [2, 0]):
        females = np.flatnonzero((study.dosages[variant] == genotype) & (table.sex == 2))
        study.dosages[variant][females[1:]] = 1
    study.write()
    for site in study.sites:
        sexes = table[study.at(site)][["IID", "sex"]].rename(columns=str.upper)
        sexes.to_csv(study.file("sexes.tsv", site), sep="\t", index=False)
        study.file("declarations.toml", site).write_text('sex = "sexes.tsv"\n')
    return study.data


@pytest.fixture(scope="module")
def cluster(data):
    with Cluster(data, data.parent / "state", ONE_GROUP) as cluster:
        yield cluster


def published(cluster, words, column="BETA"):
    rows = pd.read_csv(cluster.scan("--site-intercepts", "--pheno", *words.split()), sep="\t")
    ids = set(rows.ID[rows[column].notna()])
    return {variant for variant in AUTOSOMAL + ON_X if variant_id(variant) in ids}


@pytest.mark.parametrize("coding", ["dominant", "recessive"])
def test_a_coding_needs_every_genotype_to_be_shared(cluster, coding):
    additive, coded = published(cluster, "y"), published(cluster, f"y --coding {coding}")
    assert COMMON in coded
    for why, (variant, *_) in GENOTYPES.items():
        assert variant in additive - coded, why


def test_males_do_not_hide_a_few_homozygous_females(cluster):
    common, rare = {ON_X[0], *ON_X[4:]}, set(ON_X[1:4])
    coded = published(cluster, "y --coding recessive")
    assert common <= coded and rare <= published(cluster, "y") - coded
    words = "--pheno y --coding recessive --x-males 0/1 --males sex=1 --build b38 --dry-run"
    assert (
        "leave out --x-males" in cluster.run("scan", "submit", *words.split(), check=False).stderr
    )


@pytest.mark.parametrize("second", ["partial", "edited"])
def test_two_scans_do_not_differ_by_one_sites_homozygotes(data, tmp_path, second):
    with Cluster(data, tmp_path / "state", {"min_group_size": 5}) as cluster:
        assert UNEVEN in published(cluster, "y --coding recessive")
        held = cluster.submit("--site-intercepts", "--pheno", second, "--coding", "recessive")
        assert "Leave out --coding" in cluster.outcome(held)["reason"]
        cluster.approve(held)
        cluster.wait(held)
        coded = published(cluster, f"{second} --coding recessive")
        assert COMMON in coded and UNEVEN in published(cluster, second) - coded


def test_frequencies_need_shared_carriers_in_cases_and_in_controls(cluster):
    fitted = published(cluster, "case --case-freq")
    for column in ["ALT_FREQ_CASES", "ALT_FREQ_CONTROLS"]:
        shown = published(cluster, "case --case-freq", column)
        assert COMMON in shown
        for why, (variant, *_) in CARRIERS.items():
            assert variant in fitted - shown, why


def test_frequencies_of_nearly_the_same_cases_are_held(cluster):
    """The filter drops 43 people, of whom three are cases."""
    words = ("--site-intercepts", "--pheno", "case")
    cluster.scan(*words, "--case-freq")
    plain = cluster.outcome(cluster.submit(*words, "--keep-if", "kept=1"))
    assert plain["state"] == "held" and "all but a few people" in plain["reason"], plain
    status = cluster.outcome(cluster.submit(*words, "--keep-if", "kept=1", "--case-freq"))
    assert status["state"] == "held" and "who is a case" in status["reason"], status


def test_a_privacy_group_must_share_each_part(tmp_path):
    """In one group, a single site has the homozygotes of one variant, and the case carriers of another."""
    study = Study(tmp_path, AUTOSOMAL, sites=10, people=400)
    study.table["case"] = case = 1 * (study.table.y > 0.5)
    with Cluster(study.write(), tmp_path / "trial", {}, groups="most") as cluster:
        groups = cluster.status()["groups"]
    lacking = study.at(groups[0][1:])
    study.dosages[AUTOSOMAL[1]][lacking] %= 2
    study.dosages[AUTOSOMAL[2]][lacking & (case == 1)] = 0
    with Cluster(study.write(), tmp_path / "state", {}, groups="most") as cluster:
        assert cluster.status()["groups"] == groups and len(groups) == 2
        additive = published(cluster, "case")
        assert additive - published(cluster, "case --coding recessive") == {AUTOSOMAL[1]}
        assert additive - published(cluster, "case --case-freq", "ALT_FREQ_CASES") == {AUTOSOMAL[2]}
