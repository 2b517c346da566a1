"""A logistic fit that exists is found, and Firth's is climbed from the fit without the variant.

What a program reaches can depend on its rounding, and so on the processor. The tests are therefore
not strict.
"""

import numpy as np
from e2e import separations
from oracle import Scan
from scipy import special

from .marker import known_issue, require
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


@known_issue("rounding leaves both checks of the model without any variant open", strict=False)
def test_a_code_for_missing_values_beside_other_separation_is_fitted(start, tmp_path):
    study = Study(tmp_path, snps(2), sites=3, people=[900, 600, 300])
    site = np.unique(study.home, return_inverse=True)[1]
    kinds = [separations.difference, separations.code]
    drawn = separations.draw(np.random.default_rng(130), site, kinds)
    study.table = study.table.assign(y=drawn.trait, **drawn.covar, **drawn.site_covar)
    options = {"site_intercepts": drawn.site_intercepts, "site_covar": list(drawn.site_covar)}
    cluster = start(study.write())
    status = cluster.outcome(cluster.submit(*Scan("y", list(drawn.covar), **options).arguments()))
    require(status["state"] == "complete", status["reason"])


@known_issue("a small site's sums on the shortcut exceed their bounds", strict=False)
def test_a_trait_that_a_covariate_nearly_decides_does_not_stop_its_scan(start, tmp_path):
    random, people = np.random.default_rng(2), 12_000
    sizes = np.bincount(random.choice(4, people, p=[0.6, 0.3, 0.09, 0.01]))
    study = Study(tmp_path, snps(3), sites=4, people=sizes)
    study.table["age"] = random.normal(55, 8, people).round(1)
    study.table["sex"] = random.integers(1, 3, people)
    study.table["glucose"] = glucose = np.exp(random.normal(1.7, 0.3, people)).round(2)
    study.table["batch"] = [f"b{level}" for level in random.choice(10, people)]
    chance = random.random((4, people))[-1]
    study.table["y"] = (chance < special.expit(100 * (glucose - 7))) * 1
    model = "--pheno y --covar glucose --site-covar age,sex --site-cat-covar batch".split()
    cluster = start(study.write())
    status = cluster.outcome(cluster.submit(*model, "--site-timeout", "5s"))
    require(status["state"] == "complete", status["reason"])
