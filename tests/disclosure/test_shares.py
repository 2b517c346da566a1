"""No scan, no row and no difference of two is nearly one site's own, unless that site consents."""

from dataclasses import replace

import numpy as np
import pytest
from e2e.cluster import Cluster
from e2e.genetic_cohort import GeneticCohort
from e2e.settings import amend
from e2e.test_signals import stepwise
from known_issues.study import FIELDS, Study, snps, variant_id, write_records
from oracle import Data, Model, compare_model, read_results

from .test_one_site import OWN, fitted, outcome

MODEL = Model("y", site_intercepts=True, needs_voters=True)


def assert_runs_only_once_approved(cluster, reason, *words):
    status = outcome(cluster, "y", *OWN, *words)
    assert (status["state"], status["published"]) == ("held", 0)
    assert f"held by the share check: {reason}" in status["reason"]
    cluster.approve(status["id"])
    status = cluster.outcome(status["id"])
    assert (status["state"], status["estimates"]) == ("complete", 30)


def test_a_registered_site_covariate_does_not_give_one_sites_own_scan(tmp_path):
    study = Study(tmp_path, people=1000)
    study.table["statin"] = study.random.binomial(1, 0.2, 5000)
    study.table["y"] = study.table.y.where(study.at("a") | (study.table.statin == 0))
    with Cluster(study.write(), tmp_path / "state", {}, register="statin") as cluster:
        assert len(fitted(cluster, "y", *OWN)) == 30
        reason = "the site covariate statin varies almost only at one or two sites"
        assert_runs_only_once_approved(cluster, reason, "--site-covar", "statin")


def test_a_scan_is_held_if_the_largest_site_has_nearly_all_of_its_people(tmp_path):
    study = Study(tmp_path, sites=6, people=[7700, *[460] * 5])
    is_measured = study.at("a") | (study.table.groupby(study.home).cumcount() < 77)
    study.table["y"] = study.table.y.where(is_measured)
    with Cluster(study.write(), tmp_path / "state", {}) as cluster:
        assert_runs_only_once_approved(cluster, "who is analysed is almost only people of one")
        assert len(fitted(cluster, "y", *OWN, "--covar", "age")) == 30


def statuses(cluster, model=MODEL):
    """Each row's status in a scan that needs no approval, and agrees with the oracle."""
    rows = read_results(cluster.scan(*model.arguments()))
    model = replace(model, groups=cluster.status()["groups"])
    compare_model(Data(cluster.data), model, rows).require()
    return [row["STATUS"] for row in rows]


def assert_only_ten_are_withheld(study, lacked_at):
    for variant in list(study.dosages)[:10]:
        study.dosages[variant][study.at(lacked_at)] = np.nan
    with Cluster(study.write(), study.folder / "state", groups="most") as cluster:
        assert statuses(cluster) == ["WITHHELD"] * 10 + ["OK"] * 20
        lead = variant_id(next(iter(study.dosages)))
        assert outcome(cluster, "y", *OWN, "--condition", lead)["state"] == "refused"


def test_a_row_is_not_two_sites_own_where_the_other_large_sites_lack_it(tmp_path):
    study = Study(tmp_path, sites=6, people=1000)
    row = study.table.groupby(study.home).cumcount()
    study.table.loc[(row >= 950) | study.at("f") & (row >= 9), "y"] = np.nan
    assert_only_ten_are_withheld(study, lacked_at="abc")


def test_a_row_is_not_one_sites_own_where_its_other_holders_have_few_cases(tmp_path):
    study = Study(tmp_path, sites=6, people=2000)
    row = study.table.groupby(study.home).cumcount()
    study.table["y"] = np.where(study.at("ef"), row % 400 == 0, study.normal() > 0.25) * 1
    assert_only_ten_are_withheld(study, lacked_at="abc")


def test_a_dominated_row_is_not_the_difference_of_two_published_ones(tmp_path):
    """Site f has 94% of its privacy group's people at the variants that site g lacks."""
    study = Study(tmp_path, sites=10, people=[1200] * 5 + [1000, 800, 20, 20, 20])
    assert_only_ten_are_withheld(study, lacked_at="g")


def test_a_group_that_one_site_dominates_at_every_variant_costs_no_row_but_cannot_be_left_out(
    tmp_path,
):
    study = Study(tmp_path, sites=10, people=[600] * 5 + [500] * 5)
    row = study.table.groupby(study.home).cumcount()
    study.table.loc[(row % 9 == 0) | study.at("ghij") & (row >= 10), "y"] = np.nan
    with Cluster(study.write(), tmp_path / "state", groups="most") as cluster:
        assert statuses(cluster) == ["OK"] * 30
        assert outcome(cluster, "y", *OWN, "--sites", "a,b,c,d,e")["state"] == "held"


def test_neither_imputation_noise_nor_a_batch_effect_hides_a_founder_variant(tmp_path):
    """Three variants have the same carriers, of whom all but 14 are at site a."""
    study = Study(tmp_path, people=1000)
    clean, noisy, batched = list(study.dosages)[:3]
    others = study.at("bc") & (study.table.index % 1000 < 7)
    calls = study.dosages[clean] = np.where(study.at("a"), study.dosages[clean], others)
    study.dosages[noisy] = np.where(calls == 0, study.random.exponential(0.02, 5000), calls)
    study.table["batch"] = study.table.index % 2
    study.dosages[batched] = calls + 0.4 * (~study.at("a") * study.table.batch).to_numpy()
    data = study.write(own_genotypes=study.sites)
    for site in study.sites:
        cells = {v: [f"{d:.3f}" for d in ds[study.at(site)]] for v, ds in study.dosages.items()}
        path = study.file("genotypes.vcf.gz", site)
        write_records(path, study.ids(site), cells, {"DS": FIELDS["DS"]})
    with Cluster(data, tmp_path / "state") as cluster:
        found = statuses(cluster, replace(MODEL, site_cat_covar=["batch"]))
        assert found == ["WITHHELD"] * 3 + ["OK"] * 27


@pytest.mark.parametrize("chromosome", ["1", "X"])
def test_a_conditioned_row_is_not_the_own_of_a_site_with_other_linkage(tmp_path, chromosome):
    lead, *others = variants = snps(41, chromosome, first=5_000_000)
    study = Study(tmp_path, variants, people=2000)
    dosages, here, study.table["sex"] = study.dosages, study.at("a"), study.table.index % 2
    for values in dosages.values() if chromosome == "X" else ():
        values[1::2] = 2 * (study.random.random(5000) < 0.3)
    for variant, linkage in zip(others, [0.8] * 10 + [0.1] * 10):
        is_linked = study.random.random(len(here)) < np.where(here, linkage, 0.998)
        dosages[variant] = np.where(is_linked, dosages[lead], dosages[variant])
    for variant in others[20:30]:
        is_linked = study.random.random(len(here)) < 0.98
        dosages[variant] = np.where(is_linked, dosages[lead], dosages[variant])
    model = replace(MODEL, males="sex=1" if chromosome == "X" else None)
    study.write()
    for site in study.sites:
        sexes = study.table[study.at(site)].assign(SEX=2 - study.table.sex)[["IID", "SEX"]]
        sexes.to_csv(study.file("sexes.tsv", site), sep="\t", index=False)
        study.file("declarations.toml", site).write_text('sex = "sexes.tsv"\n')
    with Cluster(study.data, tmp_path / "state") as cluster:
        assert statuses(cluster, model) == ["OK"] * 41
        found = statuses(cluster, replace(model, condition=[variant_id(lead)]))
        assert found == ["COLLINEAR"] * 11 + ["WITHHELD"] * 10 + ["OK"] * 20


def test_a_proxy_that_differs_from_its_lead_at_one_site_does_not_stop_a_search(tmp_path):
    study = Study(tmp_path, people=800)
    lead, proxy = list(study.dosages)[:2]
    study.dosages[lead][:3] = 0
    study.dosages[proxy] = study.dosages[lead] + (study.table.index < 3)
    study.table["y"] += 0.3 * study.dosages[lead]
    with Cluster(study.write(), tmp_path / "state") as cluster:
        cluster.wait(scan := cluster.submit("--pheno", "y"))
        table, notices = stepwise(cluster, scan, tmp_path)
    (members,) = table.CREDIBLE_SET.str.split(",")
    assert set(members) == {variant_id(lead), variant_id(proxy)} and "withheld" not in notices


def test_the_verdicts_near_the_limits_do_not_depend_on_the_blur(tmp_path):
    study = Study(tmp_path, snps(300), sites=3, people=1500)
    for number, dosages in enumerate(study.dosages.values()):
        # Site a has about 88% of each odd variant, and site c about 0.6% of each even one.
        sites, frequency = ("bc", 0.015) if number % 2 else ("c", 0.004)
        dosages[study.at(sites)] = study.random.binomial(2, frequency, 1500 * len(sites))
    with Cluster(study.write(), tmp_path / "state") as cluster:
        assert 20 < statuses(cluster).count("WITHHELD") < 280


def test_a_site_of_twins_supplies_nearly_all_of_the_offsets_only_with_its_consent(tmp_path):
    cohort = GeneticCohort(tmp_path, **dict.fromkeys("abcde", 1000))
    height = cohort.random.normal(size=5000)
    cohort.dosages[500:1000], height[500:1000] = cohort.dosages[:500], height[:500]
    cohort.people["height"] = height
    with cohort.start() as cluster:
        status = outcome(cluster, "height", *OWN, "--polygenic")
        assert status["state"] == "refused" and "allow_founder_variants" in status["reason"]
        cluster.kill("a-gateway")
        amend(cluster.config("a-gateway"), allow_founder_variants=True)
        cluster.start("a-gateway")
        assert fitted(cluster, "height", *OWN, "--polygenic")
