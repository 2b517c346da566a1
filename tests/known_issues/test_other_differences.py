"""Differences of scans that the checks do not see."""

import numpy as np
import pandas as pd

from .marker import known_issue, require
from .study import Study
from .test_disclosure import STANDARD


def state(cluster, words):
    return cluster.outcome(cluster.submit("--pheno", *words.split()))["state"]


@known_issue("sets of people are compared among everyone, and not among those who have calls")
def test_two_scans_do_not_differ_in_one_person_of_a_batch(start, tmp_path):
    study = Study(tmp_path, people=600)
    in_batch = study.table.index % 2 == 0
    own = list(study.dosages.values())[::3]
    for dosages in own:
        dosages[~in_batch] = np.nan
    study.table["z"] = np.where(in_batch & (study.table.index > 0), study.normal(), np.nan)
    cluster = start(study.write(), STANDARD)

    def alleles(trait):
        rows = pd.read_csv(cluster.scan("--pheno", trait), sep="\t")[::3]
        return (2 * rows.ALT_FREQ * rows.N_CALLED).round()

    everyone = alleles("y")
    if state(cluster, "z") != "held":
        shown = (everyone - alleles("z") == [dosages[0] for dosages in own]).all()
        require(not shown, "the difference is one person's genotypes")
