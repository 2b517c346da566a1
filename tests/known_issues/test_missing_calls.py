"""Differences among the people who have calls that the checks do not see."""

import numpy as np

from .marker import known_issue, require
from .study import Study
from .test_disclosure import STANDARD


def state(cluster, words):
    return cluster.outcome(cluster.submit("--pheno", *words.split()))["state"]


@known_issue("a batch is not found if it is smaller than the calls that are missing by chance")
def test_chance_does_not_hide_a_small_batch(start, tmp_path):
    study = Study(tmp_path, people=2000)
    plate = study.table.index % 2000 < 30
    for place, dosages in enumerate(study.dosages.values()):
        dosages[plate & (place < 15) | (study.random.random(len(plate)) < 0.05)] = np.nan
    study.table.loc[plate | (study.table.index == 100), "y"] = np.nan
    require(state(start(study.write(), STANDARD), "y") == "held", "it lacks one called person")


@known_issue("controls are compared among everyone only")
def test_a_scan_does_not_differ_from_the_controls_in_one_person_of_a_batch(start, tmp_path):
    study = Study(tmp_path, people=600)
    row = study.table.index
    for dosages in list(study.dosages.values())[::3]:
        dosages[row % 2 == 1] = np.nan
    study.table["disease"] = 1 * (row % 5 == 0)
    study.table.loc[(row % 2 == 1) | (row == 2), "y"] = np.nan
    cluster = start(study.write(), STANDARD)
    assert state(cluster, "disease") == "complete"
    require(state(cluster, "y --keep-if disease=0") == "held", "it lacks one called control")
