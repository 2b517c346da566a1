"""Site covariates and separated people give the pooled fit, and unshared covariates are refused."""

import shutil
from collections import Counter
from dataclasses import replace
from signal import SIGCONT, SIGSTOP

import numpy as np
import pandas as pd
import pytest
from oracle import Data, Derived, Design, Model, Scan, compare, compare_model, read_results
from threadpoolctl import threadpool_limits

from .cluster import NO_ADMISSION, SMALL_GROUPS, ConfirmingCluster, synth, until
from .cohorts import edit_phenotypes, write_phenotypes, write_vcf
from .test_models import VARIANTS, move_variants, write_predictions

OWN = {"site_covar": ["PC1", "PC2", "twice"], "site_cat_covar": ["batch", "plate"]}
FIRST_GROUP = ["site01", "site02", "site03"]


def add_columns(site, table):
    random, people = np.random.default_rng(int(site[-2:])), len(table)
    is_control = (table["disease"] == 0).to_numpy()
    # Plates nest batches, and at one site a column is aliased with another.
    batch = random.integers(0, 1 + min(people // 250, 3), people)
    table["batch"], table["plate"] = [f"secret{b}" for b in batch], batch // 2
    table["twice"] = 2 * table["PC1"] + 5 if site == "site01" else random.normal(size=people)
    table.loc[random.random(people) < 0.02, "twice"] = np.nan
    table["tray"] = random.integers(0, min(people // 6, 300), people)
    table["seldom"] = (random.random(people) < 0.015).astype(int)
    # The first level has no cases, and outside it only cases have a dose.
    table["band"] = np.where(
        is_control & (random.random(people) < 0.1), "a", random.choice(["b", "c"], people)
    )
    table["dose"] = ((table["band"] == "a") | ~is_control) * (random.random(people) < 0.1)
    table["dose"] *= random.uniform(1, 2, people)
    table["kit"] = np.where(is_control & (np.arange(people) % 20 == 0), "secret kit", "usual")
    for name, sites in {"at_two": FIRST_GROUP[:2], "at_three": FIRST_GROUP}.items():
        table[name] = random.normal(size=people) * (site in sites)
    table["loud"] = random.normal(size=people) * (1000 if site == "site02" else 1)
    table["array"] = (batch % 2 if site != "site03" else random.integers(0, 2, people)) + 1
    if site == "site02":
        table["PC2"] = np.nan
    if site == "site03":
        table = table.drop(columns=["batch", "plate"])
    if site == "site06":
        # So few people that their own PCs tell the cases from the controls.
        table["thin"] = table["disease"].where(table.groupby("disease").cumcount() < 3)
    else:
        table["thin"] = table["disease"]
    return table


@pytest.fixture(scope="module")
def data(tmp_path_factory):
    folder = synth(tmp_path_factory.mktemp("data"), sites=6, people=4000, variants=VARIANTS)
    move_variants(folder)
    edit_phenotypes(folder, add_columns)
    for site in (folder / "sites").iterdir():
        write_predictions(site, "step1")
    return Data(folder)


@pytest.fixture(scope="module")
def cluster(data, tmp_path_factory):
    with ConfirmingCluster(
        data.folder, tmp_path_factory.mktemp("run") / "state", NO_ADMISSION
    ) as cluster:
        yield cluster


@pytest.fixture(autouse=True)
def one_thread():
    """The oracle's many small products are far slower with threads on a busy machine."""
    with threadpool_limits(1):
        yield


def finish(cluster, *arguments):
    """The rows and the status of a complete scan."""
    scan_id = cluster.submit(*arguments)
    cluster.wait(scan_id)
    return read_results(cluster.results(scan_id)), cluster.scan_status(scan_id)


def notices_with(status, phrase):
    return [notice for notice in status["notices"] if phrase in notice]


MODELS = {
    "logistic": Model("disease", ["age", "sex"], **OWN),
    "linear, with INFO": Model("height", ["age", "sex"], info=True, **OWN),
    "nothing shared": Model("disease", site_covar=["age", "PC1"], test="wald"),
    "Firth for all": Model("disease", ["age"], firth="all", **OWN),
    "offsets and halved males": Model("disease", ["age"], offsets="step1", males="sex=1", **OWN),
    "the same, linear": Model("height", ["age"], offsets="step1", males="sex=1", **OWN),
    "a stratum": Model("disease", cat_covar=["band"], stratum="sex=1", **OWN),
    "hundreds of levels": Model("height", ["age"], site_cat_covar=["tray", "batch"]),
    "a rare trait": Model("seldom", ["age"], **OWN),
}


@pytest.mark.parametrize("name", MODELS)
def test_every_row_matches_the_pooled_fit(data, cluster, name):
    model = MODELS[name]
    rows, status = finish(cluster, *model.arguments())
    # brglm2 takes a second or two for each fit.
    every = 25 if model.firth or model.pheno == "seldom" else 20 if "levels" in name else 2
    print(compare_model(data, model, rows, every=every).require())
    assert Counter(row["STATUS"] for row in rows)["OK"] > 70
    assert "secret" not in str(status)


def test_the_comparison_notices_a_coefficient_that_is_shared(data, cluster):
    rows, status = finish(cluster, "--pheno", "height", "--covar", "PC1", "--site-intercepts")
    assert not notices_with(status, "--site-covar"), "these PCs were computed jointly"
    assert len(compare(data, Scan("height", site_covar=["PC1"]), rows, jobs=1).problems) > 70


def test_many_small_levels_of_a_binary_trait(data, cluster):
    """Most of them have no cases."""
    scan = Scan("disease", ["age"], site_cat_covar=["tray"])
    rows, status = finish(cluster, *scan.arguments())
    compare(data, scan, rows, sample=8, jobs=1).require()
    assert notices_with(status, "site's own covariates")


def test_a_column_of_measurements_is_not_taken_for_levels(cluster):
    scan_id = cluster.submit("--pheno", "disease", "--site-cat-covar", "PC1")
    assert "PC1 has too many levels" in cluster.wait(scan_id, check=False).stderr


def test_a_tiny_site_that_its_own_columns_separate(data, cluster):
    scan = Scan("thin", ["age"], site_covar=[f"PC{k}" for k in range(3, 7)], site_cat_covar=["kit"])
    rows, status = finish(cluster, *scan.arguments())
    compare(data, scan, rows, jobs=1).require()
    assert "site06" in rows[0]["SITES"] and notices_with(status, "site's own covariates")
    assert "secret" not in str(status)
    (notice,) = notices_with(status, "site06 has no weight")
    assert "still count in N" in notice


@pytest.mark.parametrize("own", [{}, OWN], ids=["shared", "with site covariates"])
def test_separated_people_are_left_out_also_after_losing_the_disk(data, cluster, own):
    plain, _ = finish(cluster, "--pheno", "height")
    common = (r for r in plain if r["STATUS"] == "OK" and 0.2 < float(r["ALT_FREQ"]) < 0.8)
    lead = next(r["ID"] for r in common if 0.97 * int(r["N"]) < int(r["N_CALLED"]) < int(r["N"]))
    model = Model("disease", ["age", "dose"], cat_covar=["band"], condition=[lead], **own)

    rows, status = finish(cluster, *model.arguments())
    compare_model(data, model, rows, every=3).require()
    named = " ".join(notices_with(status, "follows exactly"))
    assert "band=(its first level)" in named and "dose" in named
    assert not any(innocent in named for innocent in ("band=b", "band=c", "age", lead))

    model = replace(model, condition=())
    # A paused worker keeps the scan from ending after its plan is signed.
    cluster.signal("site02-worker-1", SIGSTOP)
    try:
        scan_id = cluster.submit(*model.arguments())
        until(lambda: notices_with(cluster.scan_status(scan_id), "follows exactly"), "the plan")
        cluster.kill("site01-gateway")
        shutil.rmtree(cluster.node(name="site01-gateway")["state_dir"])
        cluster.start("site01-gateway")
    finally:
        cluster.signal("site02-worker-1", SIGCONT)
    cluster.wait(scan_id)
    compare_model(data, model, cluster.results(scan_id), every=3).require()


def test_a_reduced_site_set(data, cluster):
    groups = cluster.status()["groups"]
    scan = Scan("disease", ["age", "sex"], groups=groups, **OWN)
    lost = f"{groups[1][0]}-gateway"
    cluster.kill(lost)
    try:
        reducing = ["--on-site-loss", "reduce", "--site-timeout", "2s"]
        scan_id = cluster.submit(*scan.arguments(), *reducing)
        cluster.wait(scan_id, check=False)
    finally:
        cluster.start(lost)
    options = {"engine": "reference", "site_sets": groups[:1], "partial": True, "jobs": 1}
    report = compare(data, scan, cluster.results(scan_id), **options)
    assert report.require().kinds["ML"] > 30, cluster.scan_status(scan_id)["reason"]


@pytest.fixture(scope="module")
def guarded(data, tmp_path_factory):
    with ConfirmingCluster(
        data.folder, tmp_path_factory.mktemp("run") / "state", SMALL_GROUPS
    ) as cluster:
        yield cluster


def outcome(cluster, *arguments):
    """The status of a scan that is approved whenever it is held."""
    scan_id = cluster.submit(*arguments)
    cluster.wait(scan_id, check=False)
    if cluster.scan_status(scan_id)["state"] == "held":
        cluster.as_approver("scan", "approve", scan_id, "--reason", "for a test")
        until(lambda: cluster.scan_status(scan_id)["state"] != "held", "the approval")
        cluster.wait(scan_id, check=False)
    return cluster.scan_status(scan_id)


@pytest.mark.parametrize(
    "name, others", [("at_two", []), ("loud", []), ("array", ["--site-cat-covar", "batch"])]
)
def test_a_covariate_that_is_not_shared_is_refused(guarded, cluster, name, others):
    status = outcome(guarded, "--pheno", "height", "--covar", f"age,{name}", *others)
    assert (status["state"], status["published"]) == ("refused", 0)
    assert f"covariate {name} is not shared" in status["reason"]
    assert "--site-covar" in status["reason"]
    remedy = ["--covar", "age", "--site-covar", name, *others]
    assert outcome(guarded, "--pheno", "height", *remedy)["state"] == "complete"
    finish(cluster, "--pheno", "height", "--covar", f"age,{name}", *others)


def test_a_variant_needs_carriers_at_three_sites_where_each_covariate_varies(data, guarded):
    scan = Scan("height", ["age", "at_three"], needs_voters=True)
    rows = read_results(guarded.results(outcome(guarded, *scan.arguments())["id"]))
    assert Design(data, scan, data.sites).voters[1] == FIRST_GROUP
    compare(data, scan, rows, jobs=1).require()
    assert compare(data, replace(scan, needs_voters=False), rows, jobs=1).problems


@pytest.mark.parametrize("min_carriers", [0, 1, 4])
def test_three_sites_must_count_even_if_the_gate_takes_fewer(data, tmp_path, min_carriers):
    scan = Scan("height", ["age"], min_carriers=min_carriers, needs_voters=True)
    rules, keep_if = {**SMALL_GROUPS, "min_carriers": min_carriers}, ["age<45"]
    with ConfirmingCluster(data.folder, tmp_path / "state", rules) as guarded:
        rows, _ = finish(guarded, *scan.arguments(), "--keep-if", *keep_if)
        scan = replace(scan, groups=guarded.status()["groups"])
    young = Derived(data, scan, keep_if)
    assert compare(young, scan, rows, jobs=1).require().kinds["OLS"] > 100
    assert compare(young, replace(scan, needs_voters=False), rows, jobs=1).problems


def test_a_scan_that_loses_separated_people_is_checked_again_and_runs(data, tmp_path):
    model = Model("disease", ["age"], cat_covar=["band"], site_covar=["PC1"])
    with ConfirmingCluster(data.folder, tmp_path / "state", SMALL_GROUPS) as guarded:
        status = outcome(guarded, *model.arguments())
        assert status["state"] == "complete", status["reason"]
        compare_model(data, model, guarded.results(status["id"]), every=4).require()
    assert notices_with(status, "follows exactly from band=(its first level), as in")


def test_own_principal_components_adjust_only_as_site_covariates(tmp_path):
    """Three ancestries, in other proportions at each site, and a trait that only follows them."""
    random, variants = np.random.default_rng(1), 1500
    ancestral = random.uniform(0.15, 0.85, variants)
    frequencies = random.beta(9 * ancestral, 9 * (1 - ancestral), (3, variants))
    for number, mix in enumerate([(6, 3, 1), (1, 6, 3), (3, 1, 6), (1, 1, 1)]):
        ancestry = random.choice(3, 400, p=np.divide(mix, sum(mix)))
        dosages = random.binomial(2, frequencies[ancestry]).astype(float)
        components = np.linalg.svd(dosages - dosages.mean(axis=0), full_matrices=False)[0]
        site, people = tmp_path / "data/sites" / f"site{number}", [f"p{i}" for i in range(400)]
        table = pd.DataFrame({"IID": people, "age": random.normal(size=400)})
        table["trait"] = np.array([0, 1, -1])[ancestry] + random.normal(size=400)
        table[["PC1", "PC2", "PC3"]] = table[["u", "v", "w"]] = components[:, :3]
        write_phenotypes(site, table)
        write_vcf(site, people, [(1 + at, "A", "C", row) for at, row in enumerate(dosages.T)])

    def mean_chisq(rows):
        return np.mean([float(row["Z"]) ** 2 for row in rows if row["STATUS"] == "OK"])

    with ConfirmingCluster(tmp_path / "data", tmp_path / "state", NO_ADMISSION) as cluster:
        common = ["--pheno", "trait", "--site-intercepts", "--covar"]
        own, own_status = finish(cluster, *common, "age", "--site-covar", "PC1,PC2,PC3")
        shared, shared_status = finish(cluster, *common, "age,u,v,w")
        stopped = cluster.outcome(cluster.submit(*common, "age,PC1,PC2,PC3"))
    print(f"mean chi-square: {mean_chisq(own):.3f} own, {mean_chisq(shared):.3f} shared")
    assert mean_chisq(own) < 1.1 and mean_chisq(shared) > 3
    assert not notices_with(own_status, "--site-covar")
    assert notices_with(shared_status, "the mean of u, v, w is zero at every site")
    assert (stopped["state"], stopped["published"]) == ("failed", 0)
    assert "PC1, PC2, PC3 is zero" in stopped["reason"] and "--site-covar" in stopped["reason"]
