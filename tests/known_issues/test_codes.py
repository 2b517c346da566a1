"""Scans with codes for missing values in covariates."""

import re

import numpy as np
import pandas as pd
from e2e.cluster import audit_files
from e2e.cohorts import declare_true_values
from e2e.rounding_cohort import write_sites
from e2e.separations import draw_with_codes
from oracle import Model

from .marker import known_issue, require
from .support import soon, state

# At 50 ms a round, these take four minutes.
MAX_ROUNDS = 5000


def submit(start, folder, drawn, people, sites):
    table = pd.DataFrame({"y": drawn.trait, **drawn.covar, **drawn.site_covar}).iloc[people]
    dosages = np.random.default_rng(0).binomial(2, 0.3, (4, len(people)))
    data = write_sites(folder, sites, table.reset_index(drop=True), dosages)
    declare_true_values(data, [*drawn.covar, *drawn.site_covar])
    cluster = start(data)
    model = Model("y", list(drawn.covar), site_covar=list(drawn.site_covar), site_intercepts=True)
    return cluster, cluster.submit(*model.arguments(), "--firth", "fallback")


def most_rounds(state_dir):
    """The most rounds that any job has taken so far, by a site's audit log."""
    logged = "".join(log.read_text() for log in audit_files(state_dir))
    return max(map(int, re.findall(r"round (\d+):", logged)))


def rounds_with_codes(start, folder, largest):
    """A fourth site repeats the first, so that enough sites remain for the variants to be fitted."""
    drawn = draw_with_codes(10017)
    for name, values in {**drawn.covar, **drawn.site_covar}.items():
        if name.endswith("code"):
            values.clip(-largest, largest, out=values)
    people, sites = np.r_[:900, :450], np.r_[drawn.site, [3] * 450]
    cluster, scan = submit(start, folder, drawn, people, sites)
    state_dir = cluster.state / cluster.nodes(role="gateway")[0]["state_dir"]
    while not soon(lambda: state(cluster, scan) == "complete", seconds=1):
        if most_rounds(state_dir) > MAX_ROUNDS:
            break
    return most_rounds(state_dir)


@known_issue("Firth's climb is followed in short steps, each of which takes several rounds")
def test_one_variant_does_not_keep_a_small_scan_running(start, tmp_path):
    rounds = rounds_with_codes(start, tmp_path / "data", 999)
    require(rounds <= MAX_ROUNDS, f"four variants take over {MAX_ROUNDS} rounds")


def test_a_scan_with_the_codes_that_first_showed_the_slow_climb_ends_early(start, tmp_path):
    assert rounds_with_codes(start, tmp_path / "data", 2**31 - 1) <= MAX_ROUNDS


def test_a_covariate_that_goes_with_a_coded_one_is_not_left_to_two_sites(start, tmp_path):
    """Only cases take the drug. Outside the series, only two sites know the response to it."""
    site, random = np.repeat(range(5), 1200), np.random.default_rng(1)

    def some(share):
        return random.random(len(site)) < share

    trait, series = some(0.2), some(0.15)
    trait |= series
    treated = (series & some(0.6)) | (trait & some(0.3))
    table = pd.DataFrame({"y": trait * 1, "series": series * 1})
    table["drug"] = np.where(treated & some(0.1), 9999, treated)
    table["response"] = (treated & (series | (site < 2))) * random.integers(-9, 10, len(site))
    table["age"] = np.round(random.normal(55, 8, len(site)), 1)
    dosages = random.binomial(2, 0.3, (1, len(site)))
    cluster = start(write_sites(tmp_path / "data", site, table, dosages), rules={})
    model = Model("y", ["age", "series", "drug", "response"], site_intercepts=True)
    scan = cluster.submit(*model.arguments())
    if cluster.outcome(scan)["state"] == "held":
        cluster.approve(scan)
    status = cluster.outcome(scan)
    assert not status["reason"]
    assert (status["state"], status["people"]) == ("complete", (~series & ~treated).sum())
