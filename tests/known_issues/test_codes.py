"""Logistic scans with codes for missing values in two covariates. No test is strict, because the
rounding errors that cause these bugs depend on the processor."""

import numpy as np
import pandas as pd
import pytest
from e2e import separations
from e2e.rounding_cohort import write_sites
from oracle import Model
from oracle.separation import exactly_separated

from .marker import known_issue, require
from .support import completes_soon

SITE = np.repeat(range(3), [450, 300, 150])


def second_code(random, drawn):
    values = np.round(random.normal(0, random.choice([0.01, 1, 30]), len(SITE)), 4)
    coded = random.random(len(SITE)) < random.choice([0.004, 0.03])
    if random.random() < 0.6:
        coded &= drawn.trait == (random.random() < 0.3)
    values[coded] = random.choice([-9999, 999999, 9999999, 99999999])
    (drawn.covar if random.random() < 0.5 else drawn.site_covar)["second_code"] = values


def draw(seed):
    """Draws two kinds of separation and two coded covariates."""
    random = np.random.default_rng(seed)
    # The generator that found these seeds began with these draws.
    random.choice(8, random.integers(1, 4), replace=False)
    random.integers(3)
    other = [separations.level, separations.one_sex, separations.dose][seed % 3]
    kinds = [separations.difference, other, separations.code, second_code]
    return separations.draw(random, SITE, [kinds[place] for place in random.permutation(4)])


def submit(start, folder, drawn, people, sites):
    table = pd.DataFrame({"y": drawn.trait, **drawn.covar, **drawn.site_covar}).iloc[people]
    dosages = np.random.default_rng(0).binomial(2, 0.3, (4, len(people)))
    cluster = start(write_sites(folder, sites, table.reset_index(drop=True), dosages))
    model = Model("y", list(drawn.covar), site_covar=list(drawn.site_covar), site_intercepts=True)
    return cluster, cluster.submit(*model.arguments())


@pytest.mark.parametrize("seed", [10017, 12080], ids=["too many", "too few"])
@known_issue("rounding beside two codes hides who is separated", strict=False)
def test_two_coded_covariates_leave_out_exactly_the_separated_people(start, tmp_path, seed):
    drawn = draw(seed)
    kept = (~exactly_separated(drawn.design(), drawn.trait)).sum()
    cluster, scan = submit(start, tmp_path / "data", drawn, np.arange(len(SITE)), SITE)
    people = cluster.outcome(scan)["people"]
    require(people == kept, f"{people} people are analysed instead of {kept}")


@known_issue("only a very high limit on its rounds ends a variant's fit", strict=False)
def test_one_variant_does_not_keep_a_small_scan_running(start, tmp_path):
    """A fourth site repeats the first, so that enough sites remain for the variants to be fitted."""
    people, sites = np.r_[: len(SITE), :450], np.r_[SITE, [3] * 450]
    cluster, scan = submit(start, tmp_path / "data", draw(10017), people, sites)
    require(completes_soon(cluster, scan), "a scan of four variants is still running")
