"""Who counts in the rules for conditioning variants, and which sets of sites are counted."""

import numpy as np
import pytest
from e2e.cluster import Cluster
from known_issues.study import FIELDS, Study, snps, variant_id, write_records

from .test_conditioning import WOMEN, assert_refused, outcome

VARIANTS = snps(30)
FIRST, AT_TWO_SITES, FEW_MISSING, MANY_MISSING, TWIN_IN_WOMEN = VARIANTS[:5]
NOT_AT_BC, NOT_IN_WOMEN, COMMON, ONE, OTHER, BLURRED = VARIANTS[5:11]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("conditioning")
    study = Study(folder, VARIANTS, sites=8)
    table, at, dosages = study.table, study.at, study.dosages
    row, first = table.groupby(study.home).cumcount(), dosages[FIRST]
    table["sex"], table["kept"] = row % 2 + 1, 1 * ~at("abc")
    table["edited"] = np.where(at("abc"), study.normal(), table.y)
    three_women = at("abc") & (row == 1)
    dosages[AT_TWO_SITES] = np.where(at("ab") | three_women, (first + 1) % 3, first)
    dosages[FEW_MISSING] = np.where(three_women, np.nan, first)
    dosages[MANY_MISSING] = np.where(row % 25 == 3, np.nan, first)
    dosages[TWIN_IN_WOMEN] = np.where(three_women | (row % 10 == 0), (first + 1) % 3, first)
    dosages[NOT_AT_BC] = 1.0 * (~at("bc") & (row % 30 == 5)).to_numpy()
    dosages[NOT_IN_WOMEN][at("bc") & (table.sex == 2)] = 0
    dosages[OTHER] = np.where(three_women | (row % 10 == 0), (dosages[ONE] + 1) % 3, dosages[ONE])
    table["lacked"] = np.where(table.index < 40, np.nan, study.normal())
    dosages[BLURRED] = np.where(three_women, (first + 1) % 3, abs(first - 0.01))
    for site in study.sites:
        cells = {
            variant: ["." if np.isnan(dosage) else f"{dosage:g}" for dosage in values[at(site)]]
            for variant, values in dosages.items()
        }
        path = study.file("genotypes.vcf.gz", site)
        write_records(path, study.ids(site), cells, {"DS": FIELDS["DS"]})
    with Cluster(study.write(own_genotypes=study.sites), folder / "state") as cluster:
        assert outcome(cluster, [FIRST])["state"] == "complete"
        assert outcome(cluster, [FIRST], *WOMEN)["state"] == "complete"
        yield cluster


def test_the_people_who_differ_may_not_be_nearly_all_at_two_sites(cluster):
    assert_refused(outcome(cluster, [AT_TWO_SITES]), "too few people")


def test_small_differences_of_dosage_do_not_count(cluster):
    assert_refused(outcome(cluster, [BLURRED]), "too few people")


def test_a_missing_call_differs_as_its_mean_fill_would(cluster):
    assert_refused(outcome(cluster, [FEW_MISSING]), "too few people")
    assert outcome(cluster, [MANY_MISSING])["state"] == "complete"


def test_a_dry_run_compares_variants_among_everyone(cluster):
    words = ("--pheno", "y", "--condition", variant_id(BLURRED), "--dry-run")
    assert "too few people" in cluster.run("scan", "submit", *words, check=False).stderr


def test_a_dry_run_does_not_compare_variants_among_the_people_that_it_chooses(cluster):
    condition = ("--condition", variant_id(TWIN_IN_WOMEN))
    cluster.run("scan", "submit", "--pheno", "y", *condition, *WOMEN, "--dry-run")
    assert_refused(outcome(cluster, [TWIN_IN_WOMEN], *WOMEN), "too few people")


def test_a_held_scan_does_not_let_two_variants_both_come_first(cluster, tmp_path):
    one, other = variant_id(ONE), variant_id(OTHER)
    lines = [f"held,lacked,{one},", f"everyone,y,{other},", f"women,y,{one},sex=2"]
    (tmp_path / "scans.csv").write_text("\n".join(["name,pheno,condition,stratum", *lines]))
    listed = cluster.run("study", "submit", tmp_path / "scans.csv", "--name", "order").stdout
    held, everyone, women = (cluster.outcome(line.split()[0]) for line in listed.splitlines())
    assert (held["state"], everyone["state"]) == ("held", "complete")
    assert_refused(women, f"too few people from {other}")
    assert outcome(cluster, [OTHER], *WOMEN)["state"] == "complete"


def test_a_conditional_scan_is_held_if_one_site_dominates_its_difference(cluster):
    status = outcome(cluster, [NOT_IN_WOMEN], *WOMEN, trait="edited")
    assert status["state"] == "held" and "mostly at one site" in status["reason"]


def test_three_of_the_sites_that_set_a_scan_apart_must_carry(cluster):
    words = ("--keep-if", "kept=1")
    assert_refused(outcome(cluster, [NOT_AT_BC], *words), "too few sites")
    assert outcome(cluster, [COMMON], *words)["state"] == "complete"
