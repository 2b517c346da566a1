"""A study's approval and consents cover only what their signers were shown."""

import numpy as np
import pandas as pd
from disclosure.test_studies import approve, outcome, submit
from e2e.cluster import SMALL_GROUPS

from .marker import known_issue, require
from .study import Study

PLAN = "name pheno\nfirst y\n"


def lacking(folder, sites):
    study = Study(folder, sites=6)
    study.table["y"] = study.table.y.mask(study.at(sites))
    return study


def alleles(cluster, scan_id, folder):
    cluster.run("scan", "results", scan_id, "--out", folder / "rows.tsv")
    rows = pd.read_csv(folder / "rows.tsv", sep="\t")
    return (2 * rows.N_CALLED * rows.ALT_FREQ).round()


def test_an_approval_does_not_cover_a_pair_with_a_scan_admitted_since(start, tmp_path):
    study = lacking(tmp_path, "de")
    study.table.loc[3, "age"] = 71
    cluster = start(study.write(), SMALL_GROUPS)
    first = submit(cluster, PLAN)["scans"]["first"]
    assert outcome(cluster) == {"first": "held"}
    less = cluster.submit("--pheno", "y", "--covar", "age", "--keep-if", "age<71")
    assert cluster.outcome(less)["state"] == "complete"
    approve(cluster)
    assert outcome(cluster) == {"first": "held"}
    assert f"the same as in scan {less}" in cluster.outcome(first)["reason"]
    approve(cluster)
    assert outcome(cluster) == {"first": "complete"}


@known_issue("an approval covers every pair at a site that an approved hold singles out")
def test_an_approval_does_not_cover_a_pair_of_two_held_rows(start, tmp_path):
    study = lacking(tmp_path, "e")
    study.table.loc[3, "age"] = 71
    cluster = start(study.write(), SMALL_GROUPS)
    scans = submit(cluster, "name\tpheno\tkeep-if\nfirst\ty\nless\ty\tage<71\n")["scans"]
    first, less = scans["first"], scans["less"]
    assert outcome(cluster) == {"first": "held", "less": "held"}
    approve(cluster)
    if all(cluster.outcome(scan)["state"] == "complete" for scan in (first, less)):
        found = alleles(cluster, first, tmp_path) - alleles(cluster, less, tmp_path)
        truth = [dosages[3] for dosages in study.dosages.values()]
        require(not np.array_equal(found, truth), "the rows give all of one person's genotypes")
