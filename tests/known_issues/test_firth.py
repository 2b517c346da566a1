"""A Firth row is the maximum that is climbed from the fit without the variant.

Which maximum a program reaches can depend on its rounding, and so on the processor. The test is
therefore not strict.
"""

import numpy as np
from oracle import Scan

from .marker import known_issue
from .study import Study, snps


@known_issue("the penalised likelihood has several maxima, and steps may cross", strict=False)
def test_firths_fit_with_site_covariates_ends_at_the_documented_maximum(start, tmp_path):
    sizes, random = [900, 300, 1500, 600, 700], np.random.default_rng(6)
    study = Study(tmp_path, [], people=sizes)
    people, disease = sum(sizes), np.zeros(sum(sizes))
    for site, cases in zip(study.sites, [2, 18, 4, 2, 18]):
        disease[random.choice(np.flatnonzero(study.at(site)), cases, replace=False)] = 1
    ancestry = random.choice(5, people, p=[0.9, 0.05, 0.03, 0.01, 0.01])
    components = [f"PC{k}" for k in range(1, 8)]
    for k, name in enumerate(components, 1):
        study.table[name] = (random.normal(size=people) + 12 * (ancestry == k)).round(3)
    study.table["y"], study.table["age"] = disease, random.normal(55, 8, people).round(1)
    study.dosages = dict(zip(snps(30), random.binomial(2, 0.01, (30, people)) * (1 - disease)))
    study.write()
    study.start_and_check(start, Scan("y", ["age"], site_intercepts=True, site_covar=components))
