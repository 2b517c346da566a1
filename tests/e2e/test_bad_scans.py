"""A scan that cannot be run says why and what to do, publishes nothing, and harms no other."""

import json

import numpy as np
import pytest
from oracle import Data, Scan, compare

from .cluster import NO_ADMISSION, Cluster, synth
from .cohorts import edit_phenotypes


def add_columns(site, table):
    table["plink_coded"] = table["disease"] + 1
    table["nobody"] = 0
    table["unmeasured"] = np.nan
    table["treated"] = table["disease"]
    table["months"] = 12 * table["age"]
    table["typo"] = table["age"].astype(object)
    if site == "site02":
        table.loc[4, "typo"] = "4O.5"
    return table


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("bad-scans")
    edit_phenotypes(synth(folder / "data", sites=6, people=2000, variants=200), add_columns)
    with Cluster(folder / "data", folder / "state", NO_ADMISSION) as cluster:
        yield cluster


def complaint(cluster, *arguments):
    """What the analyst is told, whether on submitting or on waiting."""
    done = cluster.run("scan", "submit", *arguments, "--json", check=False)
    if done.returncode == 0:
        scan_id = json.loads(done.stdout)["id"]
        done, status = cluster.wait(scan_id, check=False), cluster.scan_status(scan_id)
        assert status["state"] in ("failed", "refused") and status["reason"]
        assert status["published"] == 0
    assert done.returncode != 0
    return done.stderr


@pytest.mark.parametrize(
    "arguments, phrases",
    [
        ("--pheno diseaze", ["diseaze", "disease"]),
        ("--pheno disease --covar age,sexx", ["sexx"]),
        ("--pheno plink_coded", ["plink_coded", "1/2", "controls 0"]),
        ("--pheno plink_coded --model logistic", ["plink_coded", "controls 0"]),
        ("--pheno height --model logistic", ["height", "--model linear"]),
        ("--pheno nobody", ["constant", "--pheno"]),
        ("--pheno nobody --model linear", ["constant", "--pheno"]),
        ("--pheno unmeasured", ["nobody can be analysed"]),
        ("--pheno disease --covar age,treated", ["separation", "treated", "--covar"]),
        ("--pheno months --covar age", ["--covar"]),
        ("--pheno typo", ["site02", "phenotypes.tsv", "line 6", "typo"]),
        ("--pheno disease --covar typo", ["site02", "phenotypes.tsv", "line 6", "typo"]),
        ("--pheno disease --sites site01,site02", ["group"]),
        ("--pheno disease --sites site01,site02,atlantis", ["atlantis"]),
    ],
)
def test_the_message_names_the_problem(cluster, arguments, phrases):
    message = complaint(cluster, *arguments.split())
    assert all(phrase in message for phrase in phrases), message
    assert "4O.5" not in message, "a person's value left their site"


def test_duplicate_ids_among_the_phenotypes(cluster):
    path = cluster.data / "sites/site03/phenotypes.tsv"
    sound = path.read_text()
    lines = sound.splitlines(keepends=True)
    try:
        path.write_text("".join([*lines[:10], lines[3], *lines[10:]]))
        message = complaint(cluster, "--pheno", "disease")
    finally:
        path.write_text(sound)
    assert all(phrase in message for phrase in ("site03", "phenotypes.tsv", "line 11")), message
    assert lines[3].split()[0] not in message, "a person's id left their site"


def test_an_unknown_scan(cluster):
    for command in ("wait", "status", "resume"):
        done = cluster.run("scan", command, "no-such-scan", check=False)
        assert done.returncode != 0 and "no-such-scan" in done.stderr


def test_a_good_scan_runs_after_a_bad_one(cluster):
    complaint(cluster, "--pheno", "disease", "--covar", "treated")
    scan = Scan("disease", ["age"])
    compare(Data(cluster.data), scan, cluster.scan(*scan.arguments()), jobs=1).require()
