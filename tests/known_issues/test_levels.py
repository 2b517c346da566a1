"""Levels of covariates that two scans do not compare."""

import numpy as np

from .marker import known_issue, require
from .study import Study
from .test_disclosure import STANDARD


@known_issue("a column of three values or more has sets only for the values 0, 1 and 2")
def test_two_scans_do_not_differ_in_one_person_with_another_grade(start, tmp_path):
    study = Study(tmp_path, people=600)
    row = study.table.index
    study.table["old"] = 1 * (row % 5 > 0)
    study.table["grade"] = np.where(row == 5, 4, 3 + row % 5)
    cluster = start(study.write(), STANDARD, register="age,grade")
    cluster.scan("--pheno", "y", "--covar", "grade")
    scan = cluster.submit("--pheno", "y", "--covar", "grade", "--keep-if", "old=1")
    state = cluster.outcome(scan)["state"]
    assert state in ("held", "complete")
    require(state == "held", "all the young but one have the same grade")
