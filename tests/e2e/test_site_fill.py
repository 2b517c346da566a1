"""With site intercepts, a missing dosage takes its own site's mean, and no total shows that mean."""

import json

import numpy as np
import pandas as pd
import pytest
from known_issues.study import Study, snps, variant_id
from oracle import read_results
from oracle.fill import filled
from oracle.options import Model, compare_model

from .cluster import NO_ADMISSION, Cluster

AUTOSOMAL, ON_X = snps(42), snps(14, "X", 50_000_000)
FREQUENCIES = {"ALT_FREQ_CASES": 1, "ALT_FREQ_CONTROLS": 0}
DECLARATIONS = 'sex = "phenotypes.tsv"\nhaploid_ds = "0-2"\n'
# Who lacks each variant, in turn.
PATTERNS = ["nobody", "a's cases", "all sites' cases", "b", "b and a's cases", "most of c", "a few"]
PATTERNS.append("mostly at a")


def pattern_of(variant):
    return PATTERNS[[*AUTOSOMAL, *ON_X].index(variant) % len(PATTERNS)]


@pytest.fixture(scope="module")
def study(tmp_path_factory):
    """Sites differ in ancestry, and typed their cases on another array. No variant has an effect."""
    study = Study(tmp_path_factory.mktemp("fill"), [*AUTOSOMAL, *ON_X], sites=6, people=1000)
    random, table, size = study.random, study.table, len(study.home)
    case, male = random.random(size) < 0.4, np.arange(size) % 2 == 0
    table["case"], table["sex"], table["y"] = case * 1, 2 - male, (table.y + 2 * case).round(4)
    table["rare"] = (case & (random.random(size) < 0.03)) * 1
    for k, variant in enumerate(study.dosages):
        usual, at_a = [(0.2, 0.6), (0.008, 0.02), (0.99, 0.97), (0.7, 0.3)][k % 4]
        frequency = np.where(study.at("a"), at_a, usual)
        dosages = random.binomial(2, frequency) * 1.0
        if variant in ON_X:
            dosages[male] = 2 * random.binomial(1, frequency[male])
        elif k % 3:
            dosages = (dosages + random.normal(0, 0.1, size)).clip(0, 2).round([3, 5][k % 3 - 1])
        lacking = {
            "nobody": np.zeros(size, bool),
            "a's cases": study.at("a") & case,
            "all sites' cases": case & (random.random(size) < 0.7),
            "b": study.at("b"),
            "b and a's cases": study.at("b") | study.at("a") & case,
            "most of c": study.at("c") & (np.arange(size) % 1000 > 3),
            "a few": np.arange(size) < 5,
            "mostly at a": np.arange(size) % 1000 < np.where(study.at("a"), 300, 20),
        }[pattern_of(variant)]
        if pattern_of(variant) == "most of c":
            dosages[study.at("c")] = 2 * (usual < 0.5)
        study.dosages[variant] = np.where(lacking, np.nan, dosages)
    study.truth = study.accept()
    for site in study.truth.sites.values():
        (site.folder / "declarations.toml").write_text(DECLARATIONS)
    return study


@pytest.fixture(scope="module")
def cluster(study):
    with Cluster(study.truth.folder, study.folder / "state", NO_ADMISSION) as cluster:
        yield cluster


# These lack the cases of one site, one site altogether, and a few people.
LEADS = [variant_id(AUTOSOMAL[k]) for k in (8, 3, 27)]
OPTIONS = {
    "plain": {},
    "info": {"info": True},
    "conditioned": {"condition": LEADS},
    "halved": {"males": "sex=1"},
    "halved lead": {"males": "sex=1", "condition": [variant_id(ON_X[1])]},
}


@pytest.mark.parametrize("options", OPTIONS)
@pytest.mark.parametrize("pheno", ["y", "case", "rare"])
def test_every_row_is_the_pooled_fit(study, cluster, pheno, options):
    model = Model(pheno, ["age", "sex"], site_intercepts=True, **OPTIONS[options])
    for more in [[], ["--full-newton"]]:
        rows = read_results(cluster.scan(*model.arguments(), *more))
        compare_model(study.truth, model, rows).require()
        assert sum(row["STATUS"] == "OK" for row in rows) > 40


def test_firths_fit_has_the_same_fill(study, cluster):
    model = Model("rare", ["age"], site_intercepts=True, firth="all")
    rows = read_results(cluster.scan(*model.arguments()))
    compare_model(study.truth, model, rows, every=3).require()


def test_a_second_array_gives_no_false_hit(cluster):
    rows = read_results(cluster.scan("--pheno", "case", "--site-intercepts", "--chr", "1"))
    assert max(float(row["LOG10P"]) for row in rows) < 4


def test_without_site_intercepts_the_fill_is_the_pooled_mean(study, cluster):
    model = Model("case", ["age"], condition=LEADS)
    compare_model(study.truth, model, cluster.scan(*model.arguments())).require()


def test_a_scan_names_its_definition(cluster):
    scan = cluster.submit("--pheno", "y", "--site-intercepts")
    cluster.wait(scan)
    assert cluster.scan_status(scan)["definition"] == 2
    assert "2: with site intercepts, missing" in cluster.run("scan", "status", scan).stdout
    export = cluster.results(scan)
    sidecar = json.loads(export.with_name(export.name + ".provenance.json").read_text())
    assert dict(sidecar["fields"])["definition"] == "2"


def test_case_frequencies_are_right_and_never_give_one_sites_mean(study):
    """Together with `ALT_FREQ`, they give the sum of the dosages that took a site's own mean."""
    with Cluster(study.truth.folder, study.folder / "guarded", {"policy": "standard"}) as cluster:
        words = ["--pheno", "case", "--site-intercepts", "--case-freq", "--chr", "1"]
        rows = read_results(cluster.scan(*words))
    shown = set()
    for row, variant in zip(rows, AUTOSOMAL, strict=True):
        dosages = filled(study.dosages[variant], study.home, np.nanmean(study.dosages[variant]))
        for name, status in FREQUENCIES.items():
            if row[name] != "NA":
                chosen = dosages[study.table.case == status]
                assert abs(float(row[name]) * 2 * len(chosen) - chosen.sum()) < len(study.sites)
                shown.add(pattern_of(variant))
    assert shown == {"nobody", "all sites' cases", "b"}


def test_people_without_weight_fill_no_frequency_of_the_cases(tmp_path):
    study = Study(tmp_path, snps(6), sites=4, people=900)
    table, random = study.table, study.random
    table["batch"] = 1 + table.index % 3
    has_weight = (table.batch != 3).to_numpy()
    table["ill"] = 1 * ((random.random(len(table)) < 0.3) & has_weight)
    for variant in study.dosages:
        dosages = random.binomial(2, np.where(has_weight, 0.15, 0.6))
        study.dosages[variant] = np.where(random.random(len(table)) < 0.1, np.nan, dosages)
    with Cluster(study.write(), tmp_path / "state") as cluster:
        export = cluster.scan("--pheno", "ill", "--site-cat-covar", "batch", "--case-freq")
    rows = pd.read_csv(export, sep="\t")
    for row, dosages in zip(rows.itertuples(), map(pd.Series, study.dosages.values()), strict=True):
        fills = dosages.where(has_weight).groupby(study.home).transform("mean")
        alleles = dosages.fillna(fills)[table.ill == 1].sum()
        assert 2 * table.ill.sum() * row.ALT_FREQ_CASES == pytest.approx(alleles, abs=4.01)
