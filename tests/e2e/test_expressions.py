"""Expressions and filters match the pooled fit, and `cofit traits` lists what can be scanned."""

import json
from dataclasses import replace

import numpy as np
import pandas as pd
import pytest
from oracle import Data, Derived, Model, compare_model

from .cluster import NO_ADMISSION, Cluster, synth
from .cohorts import edit_phenotypes, read_phenotypes
from .settings import amend

WITHDRAWN = ["s1p3", "s1p4", "s1p5"]


def add_columns(site, table):
    random, people = np.random.default_rng(int(site[-2:])), len(table)
    table["lipid"] = np.exp(random.normal(size=people)).round(1)  # has ties, and a few zeros
    table["weight"] = np.where(random.random(people) < 0.05, np.nan, random.normal(75, 9, people))
    table["smoker"] = random.choice(["never", "former", "current", None], people)
    table["log(height)"] = random.normal(size=people)
    table["treated"] = random.choice(["yes", "no"] if site == "site02" else ["1", "0"], people)
    table["private"] = random.normal(size=people)
    table["visit"] = [f"2020-{site}-{number}" for number in range(people)]
    if site == "site02":
        table["local"] = (random.random(people) < 0.3).astype(int)
    return table


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("expressions")
    edit_phenotypes(synth(folder / "data", sites=4, people=4000, variants=60), add_columns)
    (folder / "data/sites/site01/withdrawn.txt").write_text("\n".join(WITHDRAWN))
    with Cluster(folder / "data", folder / "state", NO_ADMISSION) as cluster:
        allowed = list(read_phenotypes(cluster.data / "sites/site03").columns.drop("private"))
        allowed += ["local", "height+age"]  # It has neither, but would otherwise refuse them first.
        cluster.kill("site03-gateway")
        amend(cluster.config("site03-gateway"), allowed_columns=allowed)
        cluster.start("site03-gateway")
        yield cluster


def filters(conditions):
    return [word for condition in conditions for word in ("--keep-if", condition)]


@pytest.mark.parametrize(
    "model, keep_if",
    [
        (Model("rint(lipid)", ["age", "age^2", "age*sex", "weight"]), ["age<60", "smoker!=never"]),
        (Model("log(lipid)", ["log(weight)^2", "weight*height^-2"]), []),
        (Model("disease", ["rint(log(lipid))*sex"], cat_covar=["smoker"]), ["weight>=70"]),
        (Model("disease", ["age"], cat_covar=["smoker"]), ["sex=1", "smoker!=current", "age>45"]),
        (Model("height", ["sex"], site_covar=["rint(weight)", "age^2", "local"]), ["age<=62"]),
    ],
)
def test_a_plan_matches_the_pooled_fit(cluster, model, keep_if):
    scan = cluster.submit(*model.arguments(), *filters(keep_if))
    cluster.wait(scan)
    model = replace(model, site_intercepts="rint" in str(model) or bool(model.site_covar))
    data, results = Data(cluster.data), cluster.results(scan)
    compare_model(Derived(data, model, keep_if, WITHDRAWN), model, results).require()
    assert compare_model(Derived(data, model, keep_if), model, results, every=9).problems or keep_if
    is_noted = any("logarithm" in notice for notice in cluster.scan_status(scan)["notices"])
    assert is_noted == ("log(lipid)" in str(model))


@pytest.mark.parametrize(
    "arguments, phrase",
    [
        (["--pheno", "height+age"], "never a sum"),
        (["--pheno", "height", "--keep-if", "smoker!='never'"], "leaves nobody out"),
        (["--pheno", "log(height)"], "also an expression"),
        (["--pheno", "log(height*age)"], "sum of columns"),
        (["--pheno", "height", "--keep-if", "age"], "age<50"),
        (["--pheno", "rint(private)"], "site03 does not allow column private"),
        (["--pheno", "height", "--site-covar", "age*private"], "does not allow column private"),
        (["--pheno", "height", "--keep-if", "private>0"], "does not allow column private"),
    ],
)
def test_what_is_not_allowed(cluster, arguments, phrase):
    done = cluster.run("scan", "submit", *arguments, "--dry-run", check=False)
    assert done.returncode != 0 and phrase in done.stderr, done.stderr


def test_a_site_that_writes_an_excluded_label_otherwise_is_named(cluster):
    words = ("--pheno", "height", "--keep-if", "treated!=1")
    reason = cluster.outcome(cluster.submit(*words))["reason"]
    assert "treated has other codes at site site02." in reason
    cluster.confirm_columns()
    cluster.wait(scan := cluster.submit(*words))
    (notice,) = [text for text in cluster.scan_status(scan)["notices"] if "treated!=1" in text]
    assert "site02" in notice and "site01" not in notice


def test_nothing_said_before_admission_depends_on_the_filter(cluster):
    """With no checks to hold them, dry runs of nobody, one person and everyone read alike."""
    weights = pd.concat(map(read_phenotypes, (cluster.data / "sites").iterdir()))["weight"]
    answers = set()
    for bound in (weights.max() + 1, weights.nlargest(2).mean(), 0):
        model = Model("log(lipid)", ["age"], cat_covar=["smoker"])
        arguments = [*model.arguments(), "--keep-if", f"weight>{bound}", "--dry-run", "--json"]
        status = json.loads(cluster.run("scan", "submit", *arguments, check=False).stdout)
        answers.add((status["state"], status["reason"], *status["notices"]))
    assert len(answers) == 1 and "logarithm" in str(answers), answers


def test_traits(cluster):
    tables = {site.name: read_phenotypes(site) for site in (cluster.data / "sites").iterdir()}
    traits = {
        one["name"]: one for one in json.loads(cluster.run("traits", "--json").stdout)["traits"]
    }
    assert not {"IID", "visit"} & set(traits)
    for name, kind, sites in [
        ("disease", "binary", sorted(tables)),
        ("weight", "quantitative", sorted(tables)),
        ("smoker", "categorical", sorted(tables)),
        ("local", "binary", ["site02"]),
        ("private", "quantitative", ["site01", "site02", "site04"]),
    ]:
        values = pd.concat(tables[site][~tables[site].IID.isin(WITHDRAWN)][name] for site in sites)
        # A site with a withdrawal leaves out ten more people, who may or may not have a value.
        hidden = range(11 if "site01" in sites else 1)
        tens = lambda count: {(count - fewer + 5) // 10 * 10 for fewer in hidden}
        assert traits[name].pop("people") in tens(values.count())
        assert traits[name].pop("cases") in (
            tens(int(values.sum())) if kind == "binary" else [None]
        )
        assert traits[name] == dict(name=name, kind=kind, sites=sites)
    assert "smoker" in cluster.run("traits").stdout
