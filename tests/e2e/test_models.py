"""Each model option matches statsmodels and brglm2 on the pooled data, and obeys the rules."""

import gzip
import json
from collections import Counter
from dataclasses import replace
from signal import SIGCONT, SIGSTOP

import numpy as np
import pandas as pd
import pytest
from oracle import Data, Model, compare_model, read_results

from .cluster import NO_ADMISSION, SMALL_GROUPS, Cluster, synth, until
from .cohorts import edit_phenotypes, read_phenotypes

VARIANTS = 160
BASIC = ["age", "sex", "PC1"]


def place(index):
    """Two autosomes, and X with both pseudoautosomal regions."""
    if index < 70:
        return ("1" if index < 35 else "2"), str(1000 + index)
    return "X", str(2_781_400 + index if index < 140 else 155_701_233 + index)


def move_variants(folder):
    moved = {}
    for path in [folder / "variants.tsv", *folder.glob("sites/*/*.pvar")]:
        rows = [line.split("\t") for line in path.read_text().splitlines()]
        for row in rows:
            if len(row) > 2 and row[1].isdigit():
                row[:2] = moved.setdefault((row[0].removeprefix("chr"), row[1]), place(len(moved)))
        path.write_text("".join("\t".join(row) + "\n" for row in rows))
    # These dosages are diploid for everybody, so the import must take everybody for female.
    for path in folder.glob("sites/*/*.psam"):
        path.write_text(path.read_text().replace("\tNA", "\t2"))


def add_columns(site, table):
    random, people = np.random.default_rng(int(site[-2:])), len(table)
    table["array"] = random.choice(["axiom", "gsa", "omni"][: 2 + (site != "site02")], people)
    table["wave"] = random.choice([1, 2, 3, np.nan], people, p=[0.3, 0.3, 0.3, 0.1])
    table["gender"] = np.where(table["sex"] == 1, "M", "F")
    table["centre"] = site
    table["uneven"] = (random.random(people) < (0.3 if site == "site02" else 0.1)).astype(int)
    table["even"] = np.arange(people) % 5 // 4
    table["lacked"] = np.nan if site == "site02" else table["even"]
    table["few"] = np.where(np.arange(people) < 10, "yes", "no")
    table["mostly_male"] = np.where(np.isin(np.arange(people), range(1, 10)), "F", "M")
    return table


def write_predictions(site, run, outlier=0):
    """As REGENIE's step 1 does: people in another order, some of them without a prediction."""
    random, table = np.random.default_rng(int(site.name[-2:])), read_phenotypes(site)
    table = table.sample(frac=1, random_state=1)
    files = {"disease": f"{run}_1.loco", "height": f"{run}_2.loco.gz"}
    for trait, name in files.items():
        signal = 0.1 * ((table[trait] - table[trait].mean()) / table[trait].std()).fillna(0)
        values = signal.to_numpy() + 0.4 * random.normal(size=(23, len(table)))
        values[1, -5:] += outlier * (site.name == "site01") * np.array([1, 0, 0, 0, 0])
        values[:, : len(table) // 10] = np.nan
        frame = pd.DataFrame(values, range(1, 24), [f"fam_{id_}" for id_ in table["IID"]])
        text = frame.to_csv(
            sep=" ", na_rep="NA", index_label="FID_IID", float_format="%.6g"
        ).encode()
        (site / name).write_bytes(gzip.compress(text) if name.endswith(".gz") else text)
    (site / f"{run}_pred.list").write_text("".join(f"{t} {name}\n" for t, name in files.items()))


@pytest.fixture(scope="module")
def data(tmp_path_factory):
    folder = synth(tmp_path_factory.mktemp("data"), sites=5, people=5000, variants=VARIANTS)
    move_variants(folder)
    edit_phenotypes(folder, add_columns)
    for site in (folder / "sites").iterdir():
        write_predictions(site, "step1")
        write_predictions(site, "spiked", outlier=500)
    return Data(folder)


@pytest.fixture(scope="module")
def cluster(data, tmp_path_factory):
    with Cluster(data.folder, tmp_path_factory.mktemp("run") / "state", NO_ADMISSION) as cluster:
        yield cluster


@pytest.fixture
def guarded(data, tmp_path):
    """With the default rules of admission, and no history."""
    with Cluster(data.folder, tmp_path / "state", SMALL_GROUPS) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def plain_rows(cluster):
    return read_results(cluster.scan("--pheno", "disease", "--covar", ",".join(BASIC)))


@pytest.fixture(scope="module")
def leads(plain_rows):
    """Common variants that every site has: one with missing calls, and one on X."""
    common = [r for r in plain_rows if r["STATUS"] == "OK" and 0.2 < float(r["ALT_FREQ"]) < 0.8]
    common = [r for r in common if int(r["N_CALLED"]) > 0.97 * int(r["N"])]
    gappy = next(r for r in common if r["N_CALLED"] != r["N"])
    on_x = next(r for r in common if r is not gappy and 3e6 > int(r["POS"]) > 2_781_480)
    return [gappy["ID"], on_x["ID"]]


MODELS = {
    "categorical": Model("disease", ["age"], cat_covar=["array", "wave"]),
    "categorical, linear": Model("height", cat_covar=["array"], site_intercepts=True),
    "stratum by a number": Model("disease", ["age"], stratum="sex=1.0", site_intercepts=True),
    "stratum by a label": Model("height", BASIC, stratum="gender=F"),
    "Firth for all": Model("disease", ["age"], firth="all", site_intercepts=True),
    "Firth below a p-value": Model("disease", BASIC, firth="0.2"),
    "Wald's test": Model("disease", BASIC, test="wald"),
    "Wald's test, with Firth": Model("disease", ["age"], firth="0.2", test="wald"),
    "offsets": Model("disease", BASIC, offsets="step1"),
    "offsets, linear": Model("height", BASIC, offsets="step1", site_intercepts=True),
    "males 0/2, with INFO": Model("disease", BASIC, info=True),
    "males 0/1": Model("disease", BASIC, males="sex=1"),
    "males 0/1, linear": Model("height", ["age"], males="gender=M", info=True),
    "males 0/1, only males": Model("disease", ["age"], males="sex=1", stratum="sex=1"),
}


@pytest.mark.parametrize("name", MODELS)
def test_every_row_matches_the_pooled_fit(data, cluster, name):
    model = MODELS[name]
    rows = read_results(cluster.scan(*model.arguments()))
    # brglm2 takes half a second a fit.
    print(
        compare_model(data, model, rows, every={"all": 9, "0.2": 3, None: 1}[model.firth]).require()
    )
    methods = Counter(row["METHOD"] for row in rows)
    assert methods.total() - methods["NA"] > 90
    assert (methods["FIRTH"] > 15) == bool(model.firth)
    assert (methods["ML"] + methods["OLS"] == 0) == (model.firth == "all")


def test_unlike_scans_in_one_group_each_get_the_pooled_fit(data, tmp_path):
    """They differ in family, in width and in who is analysed, and one leaves a site with nobody."""
    models = [*MODELS.values(), Model("lacked", BASIC, site_intercepts=True)]
    with Cluster(data.folder, tmp_path / "state", NO_ADMISSION) as busy:
        # Paused workers keep any scan from ending before the last has begun.
        workers = [node["name"] for node in busy.nodes(role="worker")]
        for name in workers:
            busy.signal(name, SIGSTOP)
        scan_ids = [busy.submit(*model.arguments()) for model in models]
        for name in workers:
            busy.signal(name, SIGCONT)
        for model, scan_id in zip(models, scan_ids):
            busy.wait(scan_id)
            rows = read_results(busy.results(scan_id))
            compare_model(data, model, rows, every=20 if model.firth else 5).require()


@pytest.mark.parametrize("pheno", ["disease", "height"])
def test_conditioning(data, cluster, leads, pheno):
    model = Model(pheno, BASIC, condition=leads)
    rows = read_results(cluster.scan(*model.arguments()))
    compare_model(data, model, rows).require()
    assert {row["STATUS"] for row in rows if row["ID"] in leads} == {"COLLINEAR"}


def test_all_options_together_pass_the_default_rules(data, guarded, leads, tmp_path):
    model = Model("disease", BASIC, site_intercepts=True, cat_covar=["array"], condition=leads)
    model = replace(model, firth="0.1", offsets="step1", males="sex=1", info=True)
    scan_id = guarded.submit(*model.arguments())
    guarded.wait(scan_id)
    results = guarded.results(scan_id)
    compare_model(data, model, results, every=2).require()
    table = tmp_path / "results.parquet"
    guarded.run("scan", "results", scan_id, "--out", table, "--format", "parquet")
    for path in (results, table):
        guarded.run("verify", path)
    fields = dict(
        json.loads(results.with_name(results.name + ".provenance.json").read_text())["fields"]
    )
    assert fields["offsets"] == "step1" and fields["males_coded_0_1_on_x"] == "sex=1"


@pytest.mark.parametrize(
    "option", [{"cat_covar": ["array"]}, {"offsets": "step1"}, {"males": "sex=1"}, {"info": True}]
)
def test_the_comparison_notices_an_ignored_option(data, plain_rows, option):
    assert len(compare_model(data, Model("disease", BASIC, **option), plain_rows).problems) > 30


def test_a_range_of_covariates(cluster):
    short, long = (
        cluster.scan("--pheno", "height", "--covar", c) for c in ("PC1-PC3", "PC1,PC2,PC3")
    )
    assert read_results(short) == read_results(long)


def ending(cluster, model):
    scan_id = cluster.submit(*model.arguments())
    cluster.wait(scan_id, check=False)
    return cluster.scan_status(scan_id)


def test_each_option_is_put_to_admission(guarded, plain_rows):
    rare = next(row["ID"] for row in plain_rows if row["STATUS"] == "WITHHELD")
    for model in [
        Model("even", cat_covar=["centre"]),
        Model("even", stratum="centre=site01"),
        Model("disease", offsets="spiked"),
        Model("even", condition=[rare]),
    ]:
        status, state = ending(guarded, model), "refused" if model.condition else "held"
        assert (status["state"], status["published"]) == (state, 0), (model, status)
    # Only the strict policy holds a set of people that omits 50, with ten cases, at several sites.
    omits_few = Model("even", stratum="few=no")
    for model in [Model("even", males="sex=1"), Model("disease", offsets="step1"), omits_few]:
        assert ending(guarded, model)["state"] == "complete"
    # These males are that stratum and one more person at each site.
    status = ending(guarded, Model("even", males="mostly_male=M"))
    assert status["reason"].startswith("held by the distance check: who is analysed among males")
    guarded.approve(status["id"])
    until(lambda: guarded.scan_status(status["id"])["state"] != "held", "the approval")
    status = guarded.outcome(status["id"])
    assert status["state"] == "complete" and status["published"] > 0, status


def test_the_males_of_a_held_scan_bar_nothing(guarded):
    assert ending(guarded, Model("lacked", males="sex=1"))["state"] == "held"
    assert ending(guarded, Model("even", ["sex"]))["state"] == "complete"


def test_differing_case_rates_get_a_notice(cluster):
    def is_noticed(model):
        return any("case rates" in notice for notice in ending(cluster, model)["notices"])

    assert is_noticed(Model("uneven"))
    assert not is_noticed(Model("uneven", site_intercepts=True)) and not is_noticed(Model("even"))


@pytest.mark.parametrize(
    "model, words",
    [
        (Model("height", firth="all"), "binary traits"),
        (Model("disease", ["array"]), "--cat-covar"),
        (Model("disease", cat_covar=["PC1"]), "over 100 levels"),
        (Model("disease", stratum="IID=someone"), "name people"),
        (Model("disease", stratum="gender=X"), "nobody can be analysed"),
        (Model("disease", offsets="absent"), "absent_pred.list"),
        (Model("even", offsets="step1"), "does not list the trait even"),
    ],
)
def test_a_model_that_cannot_run_says_why(cluster, model, words):
    status = ending(cluster, model)
    assert status["state"] == "failed" and words in status["reason"], status
