"""Consortia made to stress the approximations: effects on both sides of each error bound,
rare and private alleles, noisy and missing dosages, outliers, tiny sites and rare traits."""

from pathlib import Path
from typing import NamedTuple, Optional

import numpy as np
import pandas as pd
import pgenlib
from scipy.special import expit, logit

from .cohorts import write_phenotypes

SITE_SHARES = [0.5, 0.27, 0.15, 0.06, 0.02]
ANCESTRIES = 3


class Setting(NamedTuple):
    people: int
    # None for a quantitative trait in large units.
    case_rate: Optional[float]
    covariates: int
    outliers: bool = False

    def names(self):
        return [f"x{place}" for place in range(self.covariates)]

    def __str__(self):
        trait = f"{self.case_rate:.1%} cases" if self.case_rate else "quantitative"
        outliers = ", outliers" * self.outliers
        return f"{self.people} people, {trait}, {self.covariates} covariates{outliers}"


class People:
    def __init__(self, setting, rng):
        count = setting.people
        self.site = np.searchsorted(np.cumsum(SITE_SHARES), (np.arange(count) + 0.5) / count)
        mixes = rng.dirichlet([0.7] * ANCESTRIES, len(SITE_SHARES))
        self.ancestry = (rng.random((count, 1)) > mixes.cumsum(1)[self.site, :-1]).sum(1)
        self.x = rng.normal(size=(setting.covariates, count))
        # The covariates see the ancestries only in part, and not linearly.
        self.x[::2] += 1.5 * rng.normal(size=(len(self.x[::2]), ANCESTRIES))[:, self.ancestry]
        self.x[1:2] = self.x[1:2] > 0
        self.x[3:4] = np.exp(self.x[3:4])
        risk = 0.4 * rng.normal(size=len(SITE_SHARES))[self.site] + 0.4 * self.ancestry
        risk = risk + 0.6 * self.x[:2].sum(0)
        risk -= risk.mean()
        if setting.case_rate:
            self.y = (rng.random(count) < expit(logit(setting.case_rate) + risk)).astype(float)
        else:
            self.y = 5e4 + 3e3 * (risk + rng.standard_t(4, count))
        if setting.outliers:
            self.x[2, rng.choice(count, 3)] = [40, -25, 300]
            self.x[4, rng.choice(count, 20)] *= 12


def draw_dosages(people, y, rng):
    """Returns one variant's dosages, which depend on the trait `y`. A missing one is -9."""
    count = len(y)
    frequency = np.exp(rng.uniform(np.log(2 / count), 0)) / 2
    frequency = frequency if rng.random() < 0.55 else rng.uniform(0.01, 0.5)
    odds = logit(frequency) + rng.choice([0, 0.3, 1.5]) * rng.normal(size=ANCESTRIES)
    odds = odds[people.ancestry]
    kind = rng.integers(10)
    if kind == 0:
        odds[people.ancestry != rng.integers(ANCESTRIES)] = -np.inf
    elif kind == 1:
        odds[people.site != rng.integers(len(SITE_SHARES))] = -np.inf
    elif kind == 2 and len(people.x):
        odds += np.abs(people.x[rng.integers(len(people.x))]).clip(0, 4) - 1
    se = 1 / np.sqrt(2 * frequency * count * y.var())
    effect = (
        rng.normal() / y.std().clip(1) if kind == 3 else min(rng.uniform(0, 6) * se, 2 / y.std())
    )
    chance = expit(odds + rng.choice([-1, 1]) * np.clip(effect, -3, 3) * (y - np.median(y)))
    dosages = (rng.random((2, count)) < chance).sum(0).astype(float)

    blurred = rng.random(count) < np.where(dosages > 0, 1, rng.choice([0, 0.01, 1]))
    blur = rng.choice([0, 0.1, 0.7]) * rng.random(count) ** 4 * blurred
    dosages += blur * (np.where(dosages > 0, 0.4, 0.2) - dosages)
    dosages = 2 - dosages if rng.random() < 0.25 else dosages
    dosages[rng.random(count) < rng.choice([0, 0, 0, 0.01, 0.3])] = -9
    dosages[people.site == rng.integers(20 * len(SITE_SHARES))] = -9
    return dosages


def write_consortium(folder: Path, setting, variants, seed):
    """The trait is `y`. Returns `folder`."""
    rng = np.random.default_rng(seed)
    people = People(setting, rng)
    table = pd.DataFrame(people.x.T, columns=setting.names())
    table["y"] = np.where(rng.random(setting.people) < 0.02, np.nan, people.y)
    dosages = (draw_dosages(people, people.y, rng) for _ in range(variants))
    return write_sites(folder, people.site, table, variants, dosages)


def write_sites(folder: Path, sites, table, variants, dosages):
    """Writes each site's rows of `table`, and its part of each of the `variants` arrays that
    `dosages` yields. `sites` has each person's site number. Returns `folder`."""
    listed = "".join(f"1\t{number + 1}\tv{number}\tA\tG\n" for number in range(variants))
    writers = []
    for site in np.unique(sites):
        path, here = folder / "sites" / f"site{site}", np.flatnonzero(sites == site)
        ids = [f"p{person}" for person in here]
        write_phenotypes(path, table.iloc[here].assign(IID=ids))
        (path / "genotypes.psam").write_text("\n".join(["#IID", *ids, ""]))
        (path / "genotypes.pvar").write_text("#CHROM\tPOS\tID\tREF\tALT\n" + listed)
        name = bytes(path / "genotypes.pgen")
        writers.append(
            (here, pgenlib.PgenWriter(name, len(here), variants, False, dosage_present=True))
        )
    for variant in dosages:
        for here, writer in writers:
            writer.append_dosages(variant[here])
    for _, writer in writers:
        writer.close()
    return folder
