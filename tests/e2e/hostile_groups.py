"""Scan groups made to hurt a shared genotype direction and low-precision arithmetic.

Every cohort has the same kinds of trait, and its scans are submitted so that they run together.
"""

import shutil
import signal
from dataclasses import dataclass, replace
from pathlib import Path
from typing import NamedTuple, Optional

import numpy as np
import pandas as pd
from oracle import Scan
from scipy.special import expit, logit

from .cohorts import export, tool
from .hostile import SITE_SHARES, People, Setting, draw_dosages, write_sites

# Low, so that the rarest variants are fitted too.
MIN_CARRIERS = 1
# The variant that some scans condition on. The phenotype files have its dosages under this name.
LEAD_VARIANT = "v0"
# One for each site. Only the third site's dosages stay on PGEN's grid of 1/16384.
OFF_GRID_FORMATS = ["bgen-1.3", "bgen-1.2", "pgen", "vcf", "bcf"]


@dataclass(frozen=True)
class ConditionedScan(Scan):
    """To the oracle the variant is the last covariate, but cofit is given `--condition`."""

    def arguments(self):
        plain = Scan.arguments(replace(self, covar=self.covar[:-1]))
        return [*plain, "--condition", self.covar[-1]]


class Cohort(NamedTuple):
    people: int
    covariates: int = 5
    # How many of the covariates, from the last one back, have a coefficient at each site.
    site_covariates: int = 0
    site_intercepts: bool = True
    outliers: bool = False
    off_grid: bool = False
    # Whether each scan waits for the one before it, so that its group has no other member.
    one_by_one: bool = False
    # Only these of the scans. By default all of them run.
    only: Optional[tuple] = None

    def __str__(self):
        features = {
            f"{self.site_covariates} of them site covariates": self.site_covariates,
            "one intercept": not self.site_intercepts,
            "outliers": self.outliers,
            "off the grid": self.off_grid,
            "one by one": self.one_by_one,
        }
        present = [name for name, is_present in features.items() if is_present]
        return ", ".join([f"{self.people} people", f"{self.covariates} covariates", *present])

    @property
    def setting(self):
        return Setting(self.people, 0.3, self.covariates, self.outliers)

    def scans(self):
        """Returns the scans by name."""
        names = self.setting.names()
        shared = names[: len(names) - self.site_covariates]
        common = {"site_covar": names[len(shared) :], "site_intercepts": self.site_intercepts}
        common["min_carriers"] = MIN_CARRIERS
        traits = ["balanced", "uncommon", "rare", "steep", "one ancestry", "four sites"]
        traits += ["unit scale", "tens", "thousands", "millionths", "one ancestry in tens"]
        scans = {name: Scan(name.replace(" ", "_"), shared, **common) for name in traits}
        scans["Wald"] = Scan("uncommon", shared, test="wald", **common)
        scans["fewer covariates"] = Scan("balanced", shared[1:2], **common)
        scans["skewed covariate"] = Scan("balanced", [*shared, "skewed"], **common)
        scans["conditioned"] = ConditionedScan("balanced", [*shared, LEAD_VARIANT], **common)
        scans["conditioned in tens"] = ConditionedScan("tens", [*shared, LEAD_VARIANT], **common)
        return {name: scans[name] for name in self.only or scans}


def _draw_traits(people, lead, rng):
    """Returns every trait with nobody missing."""
    count = len(lead)

    def risk(covariate_effect=0.6):
        site = 0.4 * rng.normal(size=len(SITE_SHARES))[people.site]
        total = site + 0.4 * people.ancestry + covariate_effect * people.x[:2].sum(0) + 0.2 * lead
        return total - total.mean()

    def binary(case_rate, covariate_effect=0.6):
        return (rng.random(count) < expit(logit(case_rate) + risk(covariate_effect))).astype(float)

    def quantitative(unit):
        return unit * (17 + risk() + rng.standard_t(4, count))

    return {
        "balanced": binary(0.5),
        "uncommon": binary(0.07),
        "rare": binary(max(0.002, 40 / count)),
        # The weights span about fifteen orders of magnitude.
        "steep": binary(0.1, covariate_effect=4),
        "one_ancestry": binary(0.3),
        "four_sites": binary(0.2),
        "unit_scale": quantitative(0.5),
        "tens": quantitative(20),
        "thousands": quantitative(3e3),
        # The lead variant explains nearly all of this trait.
        "millionths": 1e-6 * (quantitative(0.05) + lead),
        "one_ancestry_in_tens": quantitative(10),
    }


def _leave_people_out(traits, people, rng):
    count = len(people.site)
    table = pd.DataFrame(traits).mask(rng.random((count, len(traits))) < 0.03)
    # The two traits take different ancestries: the commonest and the next.
    ranked = np.argsort(-np.bincount(people.ancestry))
    for name, ancestry in zip(["one_ancestry", "one_ancestry_in_tens"], ranked):
        table.loc[(people.ancestry != ancestry) & (rng.random(count) > 0.01), name] = np.nan
    table.loc[people.site == 1, "four_sites"] = np.nan
    return table


def _near_the_series_limit(y, rng):
    """Returns rare hard calls whose log odds ratio is about where a series at the null fit gives way.
    Hölder's inequality is nearly an equality for such calls."""
    share, log_odds = 10 ** rng.uniform(-2.7, -1.2), rng.choice([-1, 1]) * rng.uniform(0.02, 0.08)
    dosages = np.zeros(len(y))
    for side, shift in ((np.flatnonzero(y <= 0), 0), (np.flatnonzero(y > 0), log_odds)):
        dosages[rng.choice(side, round(len(side) * expit(logit(share) + shift)), replace=False)] = 1
    return dosages


def _draw_variant(people, traits, lead, rng):
    count, kind = len(lead), rng.integers(20)
    y = traits[rng.choice(list(traits))]
    y = y if set(y[:50]) <= {0, 1} else (y - y.mean()) / y.std()
    if kind >= 17:
        return _near_the_series_limit(y, rng)
    dosages = draw_dosages(people, y, rng)
    called = dosages >= 0
    if kind == 0:  # In linkage with the lead variant, up to a near copy.
        return np.where(rng.random(count) < 10 ** rng.uniform(-3.5, -0.3), dosages, lead)
    if kind == 1:  # Nearly constant, as after a poor imputation.
        level, spread = rng.uniform(0.05, 1.95), 10 ** rng.uniform(-2, -0.5)
        return np.where(called, level + spread * (dosages - level), -9)
    if kind == 2 and len(people.x):  # Nearly a linear function of one covariate.
        x, noise = people.x[rng.integers(len(people.x))], 10 ** rng.uniform(-2, -0.5)
        line = 1 + (x - x.mean()) / x.std() / 4
        return np.where(called, (line + noise * (dosages - 1)).clip(0, 2), -9)
    if kind == 3:  # Missing more often where the trait is high, or in one ancestry.
        exposed = y > np.median(y) if rng.random() < 0.5 else people.ancestry == rng.integers(3)
        return np.where(exposed & (rng.random(count) < rng.uniform(0.01, 0.9)), -9, dosages)
    if kind == 4 and len(people.x):  # Carried by the people with the most extreme covariates.
        distance = np.abs(people.x / people.x.std(1, keepdims=True)).max(0)
        dosages[np.argsort(-distance)[: rng.choice([3, 30])]] = rng.choice([0, 2])
    return dosages


def _convert(site: Path, format_):
    """Replaces a site's PGEN files by another format."""
    if format_ == "pgen":
        return
    source = site.rename(site.with_name("source"))
    export(["--pfile", source / "genotypes"], site, format_.replace("bcf", "vcf"))
    (source / "phenotypes.tsv").rename(site / "phenotypes.tsv")
    shutil.rmtree(source)
    if format_ == "bcf":
        tool("bcftools", "view", "-Ob", "-o", site / "genotypes.bcf", site / "genotypes.vcf.gz")
        (site / "genotypes.vcf.gz").unlink()


def write_cohort(folder: Path, cohort, variants, seed):
    """Returns `folder`."""
    rng = np.random.default_rng(seed)
    people = People(cohort.setting, rng)
    lead = rng.binomial(2, np.array([0.1, 0.3, 0.6])[people.ancestry]).astype(float)
    traits = _draw_traits(people, lead, rng)
    table = _leave_people_out(traits, people, rng)
    table[cohort.setting.names()] = people.x.T
    table[LEAD_VARIANT] = lead
    skewed = np.exp(rng.normal(size=cohort.people) + people.ancestry)
    table["skewed"] = np.where(rng.random(cohort.people) < 0.1, np.nan, skewed)
    dosages = (_draw_variant(people, traits, lead, rng) if n else lead for n in range(variants))
    write_sites(folder, people.site, table, variants, dosages)
    listed = "".join(f"1\t{n + 1}\tv{n}\tA\tG\n" for n in range(variants))
    (folder / "variants.tsv").write_text("CHROM\tPOS\tID\tREF\tALT\n" + listed)
    for number, format_ in enumerate(OFF_GRID_FORMATS if cohort.off_grid else ()):
        _convert(folder / "sites" / f"site{number}", format_)
    return folder


def run_together(cluster, submissions):
    """Runs a scan for each list of arguments, and returns their ids.

    One gateway is paused meanwhile, or the first scan could end before the last is submitted.
    """
    cluster.confirm_columns(*submissions)
    gateway = cluster.nodes(role="gateway")[-1]["name"]
    cluster.signal(gateway, signal.SIGSTOP)
    try:
        ids = [cluster.submit(*arguments) for arguments in submissions]
    finally:
        cluster.signal(gateway, signal.SIGCONT)
    for scan_id in ids:
        cluster.wait(scan_id)
    return ids
