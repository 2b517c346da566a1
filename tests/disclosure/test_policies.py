"""What each policy holds and passes in ordinary use. The tests of a policy share one history."""

import itertools

import numpy as np
import pytest
from e2e.cluster import Cluster, until
from e2e.cohorts import read_phenotypes

from .cohort import (
    REGISTERED,
    SITES,
    blank,
    correct,
    edit,
    is_held,
    passes,
    run,
    runs_once_approved,
    withdraw,
    write_cohorts,
)

# Omitting 2,000 people is a small enough change for the distance check only in a large cohort.
PEOPLE_PER_SITE = {"standard": 1000, "strict": 30_000}
TRAITS = [f"y{k}" for k in range(16)]


@pytest.fixture(scope="module", params=PEOPLE_PER_SITE)
def cluster(request, tmp_path_factory):
    folder, policy = tmp_path_factory.mktemp(request.param), request.param
    data = write_cohorts(folder / "data", PEOPLE_PER_SITE[policy], TRAITS)
    with Cluster(data, folder / "state", policy=policy, register=REGISTERED) as cluster:
        yield cluster


@pytest.fixture
def strict(cluster):
    if cluster.options["policy"] != "strict":
        pytest.skip("only the strict policy has the distance check")
    return cluster


def test_men_women_and_everyone_pass_in_any_order(cluster):
    strata = [["--stratum", "sex=0"], ["--keep-if", "sex=1"], []]
    orders = zip(TRAITS, itertools.permutations(strata))
    for trait, order in itertools.islice(orders, 3):
        for words in order:
            passes(cluster, trait, *words)
    together = [cluster.submit("--pheno", y, *words) for y, order in orders for words in order]
    cluster.run("scan", "wait", *together)


def test_a_correction_is_held_until_a_rebuild(cluster):
    first = passes(cluster, "y6", "--site-cat-covar", "batch")
    correct(cluster, "b", "y6")
    held = [
        is_held(cluster, f"the trait y6 is the same as in scan {first['id']}", "y6", *words)
        for words in ([], ["--site-cat-covar", "batch"], ["--site-cat-covar", "plate"])
    ]
    assert cluster.rebuild() == {"accepted": ["b"], "without_consent": [], "absent": []}
    cluster.run("scan", "wait", *held)


def test_a_truncated_file_is_waited_for_and_then_held(cluster):
    passes(cluster, "y7")
    path, gateway = cluster.data / "sites/c/phenotypes.tsv", cluster.config("c-gateway")
    whole = path.read_text()
    path.write_text("".join(whole.splitlines(keepends=True)[:700]))
    scan_id = cluster.submit("--pheno", "y7")
    until(lambda: "site c" in (cluster.scan_status(scan_id)["reason"] or ""), "the site's reason")
    cluster.run("phenotypes", "confirm", "--gateway", gateway)
    assert "pair check" in cluster.outcome(scan_id)["reason"]
    path.write_text(whole)
    cluster.run("scan", "resume", scan_id)
    cluster.wait(scan_id)


def test_a_complete_trait_that_one_site_lacks_is_held(cluster):
    blank(cluster, "d", "y8")
    runs_once_approved(cluster, is_held(cluster, "pair check: who is analysed", "y8"))


def test_that_also_holds_if_three_sites_lacked_it_before_a_rebuild(cluster):
    values = {site: read_phenotypes(cluster.data / "sites" / site).y9 for site in "ab"}
    blank(cluster, "abc", "y9")
    status = run(cluster, "y9")
    if "distance check" in status["reason"]:
        cluster.approve(status["id"])
        status = cluster.outcome(status["id"])
    assert "share check" in status["reason"]
    runs_once_approved(cluster, status["id"])
    for site in "ab":
        edit(cluster, site, lambda table: table.__setitem__("y9", values[site]))
    cluster.rebuild()
    runs_once_approved(cluster, is_held(cluster, "pair check", "y9"))


@pytest.mark.parametrize("omitted, trait", [(110, "y10"), (2000, "y11")])
def test_a_stratum_of_nearly_everyone_is_held(strict, omitted, trait):
    passes(strict, trait)
    words = ("--keep-if", f"place>={-(-omitted // len(SITES))}")
    runs_once_approved(strict, is_held(strict, "distance check", trait, *words))


def test_conditioning_on_a_nearly_identical_variant_is_held(strict):
    passes(strict, "y12", "--condition", "v1")
    runs_once_approved(strict, is_held(strict, "distance check", "y12", "--condition", "v2"))


def test_a_difference_padded_with_one_sites_own_people_is_held(strict):
    passes(strict, "y13")
    for site, rows in [("a", range(5000, 20_000)), ("b", [900]), ("c", [900]), ("d", [900])]:
        edit(strict, site, lambda t: t.insert(1, "padded", t.y13.mask(t.row.isin(rows))))
    edit(strict, "ef", lambda table: table.insert(1, "padded", table.y13))
    scan_id = is_held(strict, "distance check", "padded")
    strict.approve(scan_id)
    status = strict.outcome(scan_id)
    assert status["state"] == "held" and "pair check: the trait padded" in status["reason"], status
    runs_once_approved(strict, scan_id)


def test_a_site_covariate_must_be_registered(strict):
    status = run(strict, "y12", "--site-covar", "y13")
    assert status["state"] == "refused" and "must be registered" in status["reason"]


def test_an_outlier_and_a_scan_of_few_people_run_once_approved(cluster):
    def mistype(table):
        table.loc[5, "y14"] = 1000

    edit(cluster, "e", mistype)
    outlier = is_held(cluster, "outlier check: the trait y14", "y14")
    nobody, few = (run(cluster, "y15", "--keep-if", f"place<{rows}") for rows in (0, 4))
    assert nobody["reason"].replace(nobody["id"], few["id"]) == few["reason"]
    assert nobody["state"] == few["state"] == "held" and nobody["notices"] == few["notices"]
    cluster.run("scan", "cancel", nobody["id"])
    for scan_id in (outlier, few["id"]):
        cluster.approve(scan_id)
    assert cluster.outcome(few["id"])["state"] == "held", "the size check lifted the others"
    for check in ("distance check", "outlier check", "share check"):
        if check in (cluster.outcome(few["id"])["reason"] or ""):
            cluster.approve(few["id"])
    cluster.run("scan", "wait", outlier, few["id"])
    passes(cluster, "y14")


def test_a_covariate_that_is_not_shared_runs_only_as_a_site_covariate(cluster):
    plates = {site: read_phenotypes(cluster.data / "sites" / site).plate for site in SITES}
    edit(cluster, SITES, lambda table: table.insert(1, "array", 0))
    edit(cluster, "f", lambda table: table.__setitem__("array", np.sign(plates["f"])))
    status = cluster.outcome(cluster.submit("--pheno", "y0", "--covar", "array"))
    assert status["state"] == "held" and "site covariate" in status["reason"]
    cluster.approve(status["id"])
    status = cluster.outcome(status["id"])
    assert status["state"] == "refused" and "array" in status["reason"]

    cluster.run("charter", "add", cluster.state / "charter.toml", "--register", "array")
    # The gateways take a moment to follow the charter.
    own = ("y0", "--site-covar", "array")
    status = until(lambda: (now := run(cluster, *own))["state"] != "refused" and now, "the charter")
    assert status["state"] in ("held", "complete")
    if status["state"] == "held":
        runs_once_approved(cluster, status["id"])


def test_a_withdrawal_removes_nobody_else_and_earlier_requests_pass_after_a_rebuild(cluster):
    requests = [("y0",), ("y1", "--stratum", "sex=0"), ("y8",), ("y14",)]
    before = [passes(cluster, *request) for request in requests]
    for person in ("a17", "b17", "c17"):
        withdraw(cluster, person)
    held = is_held(cluster, "cofit history rebuild", "y0")
    assert set(cluster.rebuild()["accepted"]) >= set("abc")
    assert cluster.outcome(held)["people"] == before[0]["people"] - 3
    for request in requests:
        passes(cluster, *request)
