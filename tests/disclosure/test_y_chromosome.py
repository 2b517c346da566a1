"""Two scans may not differ in a few men, since women have no calls on Y."""

import numpy as np
import pandas as pd
import pytest
from e2e.cluster import SMALL_GROUPS, Cluster
from known_issues.study import Study, snps, write_records


def with_men(folder, is_male=lambda row: row % 2 == 0, sites=5):
    """The list ends with variants that women have too."""
    study = Study(folder, snps(6) + snps(6, "Y", 5_000_000) + snps(9, "MT", 1000), sites, 600)
    male = is_male(study.table.index)
    traits = dict(nearly_all=[0], most=range(0, 3000, 4), not_a=range(600))
    for name, lacking in dict(traits, not_three=[0, 600, 1200]).items():
        study.table[name] = np.where(male, study.normal(), np.nan)
        study.table.loc[lacking, name] = np.nan
    study.table["of_women"] = np.where(male | (study.table.index % 3 == 0), np.nan, study.normal())
    study.write(own_genotypes=study.sites)
    for site in study.sites:
        calls, here = study.calls(site), male[study.at(site)]
        for variant in (it for it in calls if it.chromosome != "1"):
            has_call = here | (variant.chromosome == "MT")
            calls[variant] = np.where(has_call, [call[2] for call in calls[variant]], ".")
        write_records(study.file("genotypes.vcf.gz", site), study.ids(site), calls)
        sexes = pd.DataFrame({"IID": study.ids(site), "SEX": 2 - here})
        sexes.to_csv(study.file("sex.tsv", site), sep="\t", index=False)
        study.file("declarations.toml", site).write_text('sex = "sex.tsv"\n')
    return study.data


@pytest.mark.parametrize("policy", ["standard", "strict"])
def test_a_trait_that_one_man_lacks_is_held_only_for_its_rows_on_y(policy, tmp_path):
    rules = {**SMALL_GROUPS, "min_carriers": 20}
    with Cluster(with_men(tmp_path), tmp_path / "state", rules, policy=policy) as cluster:
        rows = pd.read_csv(cluster.scan("--pheno", "y"), sep="\t")
        assert set(rows.N_CALLED[rows.CHROM == "Y"]) == {1500}
        cluster.scan("--pheno", "nearly_all", "--region", "1")
        cluster.scan("--pheno", "most")
        cluster.scan("--pheno", "of_women")
        held = cluster.submit("--pheno", "nearly_all")
        status = cluster.outcome(held)
        assert status["state"] == "held" and "chromosome Y" in status["reason"], status
        cluster.approve(held)
        cluster.wait(held)
        cluster.scan("--pheno", "nearly_all")
        cluster.scan("--pheno", "y")


def assert_held(cluster, trait):
    status = cluster.outcome(cluster.submit("--pheno", trait))
    assert status["state"] == "held" and "chromosome Y" in status["reason"], status


def test_y_is_found_in_cohorts_of_mostly_men(tmp_path):
    data = with_men(tmp_path, lambda row: row % 12 < 11, sites=7)
    with Cluster(data, tmp_path / "state", SMALL_GROUPS) as cluster:
        for trait in ("nearly_all", "not_a", "not_three"):
            assert_held(cluster, trait)


def test_cohorts_of_one_sex_give_no_row_on_y_that_differs_in_a_few_men(tmp_path):
    data = with_men(tmp_path, lambda row: row < 2400, sites=7)
    # Four sites lack the second trait, so its rows may show the allele counts of one, as the threat model says.
    for trait, on_y in (("nearly_all", "WITHHELD"), ("not_a", "OK")):
        with Cluster(data, tmp_path / trait, SMALL_GROUPS) as cluster:
            assert_held(cluster, "not_three")
            rows = pd.read_csv(cluster.scan("--pheno", trait), sep="\t")
            assert list(rows.STATUS) == ["OK"] * 6 + [on_y] * 6 + ["OK"] * 9
