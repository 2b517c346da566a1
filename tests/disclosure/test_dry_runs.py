"""A dry run gives the verdict that the scan will get, and opens no exact total for it."""

import numpy as np
import pytest
from e2e.cluster import Cluster
from known_issues.study import Study, snps, variant_id

from .test_studies import outcome, submit

LEAD, NEAR_COPY = snps(2)


@pytest.fixture
def cluster(tmp_path):
    study = Study(tmp_path, people=1000)
    row = study.table.index % 1000
    study.table = study.table.assign(
        sex=row % 2,
        pregnant=1 * (row == 0),
        ill=1 * (row == 2),
        array=2 + study.at("ab") * (row % 3 == 0),
        batch=row % 4,
        dose=np.where(study.at("ab"), study.normal(), row % 4),
    )
    lead = study.dosages[LEAD]
    study.dosages[NEAR_COPY] = np.where(row == 7, (lead + 1) % 3, lead)
    with Cluster(study.write(), tmp_path / "state") as cluster:
        yield cluster


def check_study(cluster, plan, expected, *words):
    verdicts = submit(cluster, plan, *words, "--dry-run", check=False)["verdicts"]
    submit(cluster, plan, *words)
    assert outcome(cluster) == expected
    assert {verdict["name"]: verdict["state"] for verdict in verdicts} == expected


def test_a_studys_dry_run_foretells_the_hold_of_a_row_after_a_held_one(cluster):
    plan = "name\tpheno\tkeep-if\nwomen\ty\nsecond\ty\tpregnant=0\nthird\ty\till=0\n"
    expected = {"women": "complete", "second": "held", "third": "held"}
    check_study(cluster, plan, expected, "--stratum", "sex=0", "--site-intercepts")


def test_a_studys_dry_run_compares_the_conditioning_variants_of_its_rows(cluster):
    plan = f"name pheno condition\nlead y {variant_id(LEAD)}\ncopy y {variant_id(NEAR_COPY)}\n"
    check_study(cluster, plan, {"lead": "complete", "copy": "refused"})


def test_a_dry_run_refuses_a_covariate_that_varies_at_two_sites(cluster):
    for model in ["array --site-intercepts", "dose --site-cat-covar batch"]:
        words = ("--pheno", "y", "--covar", *model.split())
        cluster.confirm_columns(words)
        dry_run = cluster.run("scan", "submit", *words, "--dry-run", check=False)
        status = cluster.outcome(cluster.submit(*words))
        assert status["state"] == "refused" and "is not shared" in status["reason"]
        assert dry_run.returncode != 0 and status["reason"] in dry_run.stderr
