"""A hold names its likely cause, also where that is not in the analyst's model."""

import numpy as np
import pandas as pd
import pytest
from e2e.cluster import Cluster
from known_issues.study import Study, write_records

from .cohort import run, runs_once_approved


@pytest.mark.parametrize("sites, check", [(3, "size check"), (6, "pair check")])
def test_a_hold_carries_the_warning_of_a_site_whose_ids_match_nobody(tmp_path, sites, check):
    study = Study(tmp_path, sites=sites)
    placeholders = [f"(anonymous_sample_{row})" for row in range(300)]
    write_records(study.file("genotypes.vcf.gz", "b"), placeholders, study.calls("b"))
    with Cluster(study.write(own_genotypes="b"), tmp_path / "state") as cluster:
        dry_run = cluster.run("scan", "submit", "--pheno", "y", "--dry-run", check=False)
        held = cluster.outcome(cluster.submit("--pheno", "y"))["reason"]
        assert check in dry_run.stderr and check in held
        # With a covariate, the scan of two sites' people is refused.
        for reason in [dry_run.stderr, held, run(cluster, "y")["reason"]]:
            assert reason.count("Warning") == 1
            assert "site b: sample ids in its phenotype file do not match" in reason


def rows_of_both(cluster, first, second, *causes):
    """Approves the second scan, whose hold must name the causes, and returns both scans' rows."""
    whole = pd.read_csv(cluster.scan(*first.split()), sep="\t")
    scan_id = cluster.submit(*second.split())
    status = cluster.outcome(scan_id)
    assert status["state"] == "held" and all(cause in status["reason"] for cause in causes)
    runs_once_approved(cluster, scan_id)
    return whole, pd.read_csv(cluster.results(scan_id), sep="\t")


def alleles_left_out(whole, part):
    """Each variant's ALT alleles that only the first scan has."""
    return list((2 * (whole.N_CALLED * whole.ALT_FREQ - part.N_CALLED * part.ALT_FREQ)).round())


def test_a_cox_scan_is_held_since_it_would_show_a_person_who_leaves_early(tmp_path):
    study = Study(tmp_path)
    row = study.table.index
    study.table = study.table.assign(y=1 * (row % 5 == 0), end=np.where(row == 1, 40, 50 + row % 6))
    scans = "--pheno y --site-intercepts", "--pheno y --model cox --time end"
    with Cluster(study.write(), tmp_path / "state") as cluster:
        shown = alleles_left_out(*rows_of_both(cluster, *scans, "at risk at no event"))
    assert shown == [dosages[1] for dosages in study.dosages.values()]


def test_a_scan_is_held_since_it_would_show_the_people_whom_a_batch_separates(tmp_path):
    study = Study(tmp_path)
    row = study.table.index
    is_separated = study.at("a") & (row % 40 == 1)
    study.table = study.table.assign(y=1 * (row % 3 == 0) * ~is_separated, batch=1 * is_separated)
    scans = "--pheno y --site-intercepts", "--pheno y --site-cat-covar batch"
    with Cluster(study.write(), tmp_path / "state") as cluster:
        whole, part = rows_of_both(cluster, *scans, "who has weight in the fit", "have no cases")
    assert alleles_left_out(whole, part) == [0] * len(study.dosages)

    # The allele counts no longer differ by those people, but the scores do.
    rate = study.table.y[study.at("a")].mean()
    shown = (part.BETA / part.SE**2 - whole.BETA / whole.SE**2) / rate
    alleles = [dosages[is_separated].sum() for dosages in study.dosages.values()]
    assert np.corrcoef(shown, alleles)[0, 1] > 0.9


def test_the_hold_of_a_new_trait_says_that_it_may_be_a_near_copy(tmp_path):
    study = Study(tmp_path)
    edits = (study.table.index % 10 == 0) * np.where(study.at("a"), 3, 0.3)
    study.table["near"] = study.table.y + edits
    with Cluster(study.write(), tmp_path / "state") as cluster:
        first = run(cluster, "y")["id"]
        reason = run(cluster, "near")["reason"]
    assert "nearly equals a trait" in reason and f"scan {first} (y)" in reason


def test_the_hold_of_a_subtype_says_that_a_site_may_have_no_case(tmp_path):
    study = Study(tmp_path, sites=6, people=600)
    row = study.table.index
    study.table["stroke"] = 1 * (row % 4 == 0)
    is_other_type = (row % 4 == 0) & ((row % 8 == 0) | study.at("f"))
    study.table["subtype"] = study.table.stroke.where(~is_other_type)
    with Cluster(study.write(), tmp_path / "state") as cluster:
        cluster.scan("--pheno", "stroke", "--site-intercepts")
        held = cluster.submit("--pheno", "subtype", "--site-intercepts")
        reason = cluster.outcome(held)["reason"]
        assert "a site has no case" in reason and "--sites" not in reason
        runs_once_approved(cluster, held)
