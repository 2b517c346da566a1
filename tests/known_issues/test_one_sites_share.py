"""No scan, and no difference of two, is nearly one site's own unless that site consents."""

import numpy as np

from .marker import known_issue, require
from .study import Study
from .support import estimates
from .test_disclosure import MODEL, STANDARD


def column(rows, name):
    return np.array([float(row[name]) for row in rows])


def squares(rows, columns):
    """Each variant's sum of squares over the trait's, both after the covariates."""
    freedom = column(rows, "N") - columns - 1
    return 1 / (column(rows, "BETA") ** 2 + freedom * column(rows, "SE") ** 2)


@known_issue("a registered site covariate is trusted to vary at enough sites")
def test_a_registered_site_covariate_does_not_give_one_sites_own_scan(start, tmp_path):
    study = Study(tmp_path, people=1000)
    here, statin = study.at("a"), study.random.binomial(1, 0.2, 5000)
    study.table["statin"], study.table["y"] = statin, study.table.y - 0.8 * statin
    study.table["y"] = study.table.y.where(here | (statin == 0))
    cluster = start(study.write(), STANDARD, register="statin")
    plain, adjusted = (estimates(cluster, *MODEL, *it) for it in ([], ["--site-covar", "statin"]))
    assert len(plain) == 30
    if adjusted:
        first, second = squares(plain, 5), squares(adjusted, 6)
        scaled = (first / second).min() * second * column(adjusted, "BETA")
        own = [np.cov(dosages[here], statin[here])[0, 1] for dosages in study.dosages.values()]
        found = abs(np.corrcoef(first * column(plain, "BETA") - scaled, own)[0, 1])
        require(found < 0.95, f"the correlation with site a's own scores is {found:.4f}")


@known_issue("the bound on a site's share rises with its share of the genotyped people")
def test_a_scan_is_held_if_the_largest_site_has_nearly_all_of_its_people(start, tmp_path):
    study = Study(tmp_path, sites=6, people=[7700, *[460] * 5])
    is_measured = study.at("a") | (study.table.groupby(study.home).cumcount() < 77)
    study.table["y"] = study.table.y.where(is_measured)
    cluster = start(study.write(), STANDARD)
    status = cluster.outcome(cluster.submit(*MODEL))
    assert status["state"] in ("held", "complete"), status
    require(status["state"] == "held", "site a has 95% of the people, and was not asked")
