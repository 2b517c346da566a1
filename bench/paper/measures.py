"""The figures by which a run of the paper is judged."""

import numpy as np
import pandas as pd

from .cohorts import Cohorts
from .pooled import PooledScan
from .study import Outcome, Scan

# Only rows with this many carriers among the scan's people are counted.
MIN_POOLED_CARRIERS = 40
MAF_BANDS = {"MAF < 1%": (0, 0.01), "MAF 1-5%": (0.01, 0.05), "MAF >= 5%": (0.05, 1)}
CHECKED_SCANS = ["ldl_adj-all", "sbp_adj-women", "hdl-AFR", "t2d-all", "stroke-all"]
CHECKED_ROWS = 5


def withheld_shares(cohorts: Cohorts, plan: list[Scan], outcome: Outcome) -> pd.DataFrame:
    """Returns the withheld share of each band's rows, in each scan and then in all of them."""
    withheld, rows = (pd.DataFrame(columns=[*MAF_BANDS], dtype=float) for _ in range(2))
    for scan in (it for it in plan if it["name"] in outcome.rows):
        name, (frequency, carriers) = scan["name"], PooledScan(cohorts, scan).minor_alleles()
        is_withheld = outcome.rows[name].STATUS == "WITHHELD"
        is_withheld = is_withheld.reindex(range(len(carriers)), fill_value=True)
        for band, (low, high) in MAF_BANDS.items():
            is_in = (carriers >= MIN_POOLED_CARRIERS) & (low <= frequency) & (frequency < high)
            withheld.loc[name, band], rows.loc[name, band] = is_withheld[is_in].sum(), is_in.sum()
    withheld.loc["all scans"], rows.loc["all scans"] = withheld.sum(), rows.sum()
    return withheld / rows


def changes_with_order(forward: Outcome, backward: Outcome) -> pd.DataFrame:
    """Returns whether each row is withheld in only one order, in the scans that both obtained."""
    changed = {
        name: (rows.STATUS == "WITHHELD") != (backward.rows[name].STATUS == "WITHHELD")
        for name, rows in forward.rows.items()
        if name in backward.rows
    }
    return pd.DataFrame(changed)


def worst_error(cohorts: Cohorts, plan: list[Scan], outcome: Outcome) -> float:
    """Returns the largest error of BETA or SE against the pooled fit, in some rows of some scans."""
    errors = []
    for scan in (it for it in plan if it["name"] in outcome.rows.keys() & CHECKED_SCANS):
        rows, pooled = outcome.rows[scan["name"]], PooledScan(cohorts, scan)
        rows = rows[rows.METHOD.isin(["OLS", "ML"])].sample(CHECKED_ROWS, random_state=0)
        errors += [rows.loc[[it], ["BETA", "SE"]].to_numpy() - pooled.fit(it) for it in rows.index]
    return float(np.abs(errors).max())
