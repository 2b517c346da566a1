"""An analyst cannot make two versions of a trait that differ in a few people."""

import numpy as np
from e2e.cluster import SMALL_GROUPS

from .marker import require
from .study import Study
from .support import estimates
from .test_disclosure import MODEL


def residual_ranks(people, exponent):
    covariate = people.born**exponent
    residuals = people.y - np.polyfit(covariate, people.y, 1)[0] * covariate
    return residuals.rank()


def test_ranks_on_nearly_equal_covariates_do_not_differ_in_a_few_people(start, tmp_path):
    study = Study(tmp_path, sites=4, people=1000)
    study.table["born"] = 2010 - study.table.age
    for site in study.sites:
        people = study.table[study.at(site)].copy()
        while (residual_ranks(people, 1) != residual_ranks(people, 1.1)).sum() != 2:
            people["y"] = study.random.normal(size=1000).round(4)
        study.table.loc[people.index, "y"] = people.y
    cluster, words = start(study.write(), SMALL_GROUPS), (*MODEL, "--rint-residuals", "--covar")
    assert estimates(cluster, *words, "born")
    require(not estimates(cluster, *words, "born^1.1"), "two traits differ in eight people")
