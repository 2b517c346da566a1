"""A small case of the paper that bench/paper measures."""

import sys
from pathlib import Path

from e2e.cluster import COFIT

sys.path.insert(0, str(Path(__file__).parents[2] / "bench"))
from paper import cohorts, measures, study  # noqa: E402

# Traits that three sites, one site and none lack, and a stratum. No two differ in few people.
SCANS = ["hcm-all", "stroke-all", "t2d-all", "ldl_adj-all", "ldl_adj-men"]


def test_a_papers_scans_keep_their_rows_in_either_order(tmp_path):
    truth = cohorts.generate(tmp_path / "data", seed=1, chromosomes=2)
    plan = [scan | {"heterogeneity": "no"} for scan in study.read_plan() if scan["name"] in SCANS]
    forward, backward = (
        study.run(tmp_path / "data", tmp_path / name, order, COFIT)
        for name, order in [("forward", plan), ("backward", plan[::-1])]
    )
    assert sorted(forward.rows) == sorted(backward.rows) == sorted(SCANS)
    assert not measures.changes_with_order(forward, backward).any(axis=None)
    shares = measures.withheld_shares(truth, plan, forward).drop(index="hcm-all")
    assert shares["MAF 1-5%"].max() < 0.06 and shares["MAF >= 5%"].max() < 0.007
    assert measures.worst_error(truth, plan, forward) < 1e-6
