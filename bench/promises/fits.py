"""A registered score, and what `cofit fit` should give with it, by `docs/scores.md`."""

import random
from functools import cache
from pathlib import Path

import numpy as np
import pandas as pd
import statsmodels.api as sm
from faults.history import Export
from oracle import Data, Variant
from oracle.comparison import TOLERANCE
from scans import Inputs

SCORE, SCORE_VARIANTS = "PGS1", 2000
TERMS = ["age", "sex", SCORE]


def write_public_weights(estimates: list[dict], path: Path, draw: random.Random) -> Path:
    lines = ["hm_chr\thm_pos\teffect_allele\tother_allele\teffect_weight"]
    for row in draw.sample(estimates, SCORE_VARIANTS):
        lines.append(
            f"{row['CHROM']}\t{row['POS']}\t{row['ALT']}\t{row['REF']}\t{draw.gauss(0, 0.05)}"
        )
    path.write_text("\n".join([*lines, ""]))
    return path


def is_pooled_fit(table: Export, trait: str, inputs: Inputs) -> bool:
    people, rows = _people(inputs).dropna(subset=[trait, *TERMS]), [*map(table.row, table.lines)]
    design = people[TERMS].join(pd.get_dummies(people.site)).astype(float)
    if people[trait].nunique() > 2:
        fit = sm.OLS(people[trait], design).fit()
    else:
        fit = sm.Logit(people[trait], design).fit(disp=0, tol=1e-12)
    found = [[float(row[name]) for row in rows] for name in ("BETA", "SE", "N")]
    wanted = [fit.params[TERMS], fit.bse[TERMS], [len(people)] * len(TERMS)]
    return len(rows) == len(TERMS) and np.allclose(found, wanted, rtol=0, atol=TOLERANCE)


@cache
def _people(inputs: Inputs) -> pd.DataFrame:
    data, tables = inputs.data(), []
    scores = _scores(data, inputs.folder / f"scores/{SCORE}.weights")
    for name, site in data.sites.items():
        table = site.phenotypes(["age", "sex", "disease", "height"])
        table = table.assign(site=name, **{SCORE: scores[name]})
        tables.append(table[~np.isin(site.people, inputs.withdrawn)])
    return pd.concat(tables, ignore_index=True)


def _scores(data: Data, weights: Path) -> dict[str, np.ndarray]:
    scores = {name: np.zeros(len(site.people)) for name, site in data.sites.items()}
    for it in pd.read_csv(weights, sep="\t", comment="#").itertuples():
        for name, dosages in data.dosages(
            Variant.of(str(it.CHROM), it.POS, it.REF, it.ALT)
        ).items():
            scores[name] += it.WEIGHT * np.nan_to_num(dosages - 2 * it.ALT_FREQ)
    return scores
