"""Cohorts and scans whose awkward features are combined at random."""

from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
from e2e.cohorts import declare_true_values, tool, write_vcf
from e2e.hostile import People, Setting, write_sites
from e2e.hostile_groups import OFF_GRID_FORMATS, _convert, _draw_variant
from oracle import Model
from pooled import Floats
from scipy.special import expit, logit

PC_KINDS = ["plain", "plain", "by site", "outliers", "not PCs", "missing", "collinear"]
DOSAGE_KINDS = ["pgen", "pgen", "pgen", "hard calls", "off the grid", "floats"]
CASE_RATES = {"half": 0.5, "tenth": 0.1, "few": 0.03, "rare": 0.003, "nearly_all": 0.97}
UNITS = {"unit": 1, "tens": 12, "hundreds": 200, "huge": 1e5, "hundredths": 0.02, "tiny": 1e-7}
# The variant that scans condition on, and of which others are near copies.
LEAD = "v0"
MAX_SITES = 16
# On X, this is between the pseudoautosomal regions.
FIRST_POSITION = 5_000_000
# A larger cohort has no offsets and fewer sites and PCs, or its pooled fits would take too long.
MAX_SMALL_COHORT = 20_000
# From this size on, a trait with half cases gets the first read's thinner recipes.
MIN_LARGE_COHORT = 200_000


class Cohort:
    """The people and their traits. `leavers` have no trait, so no scan fails if they withdraw."""

    def __init__(self, count: int, seed: list[int]):
        self.count, self.rng = count, np.random.default_rng(seed)
        rng, self.people = self.rng, People(Setting(count, 0.3, 5), self.rng)
        self.pc_kind, self.dosage_kind = self._one_of(PC_KINDS), self._one_of(DOSAGE_KINDS)
        self.simd = self._one_of(["best", "best", "best", "avx2", "avx2", "portable"])
        self.has_tiny_site, self.has_withdrawals = rng.random(2) < [0.4, 0.3]
        is_small = count <= MAX_SMALL_COHORT
        self.pcs = [f"PC{n + 1}" for n in range(self._one_of([4, 4, 10, 16 if is_small else 4]))]
        if rng.random() < 0.15 * is_small:
            self.people.site = self.people.site * 3 + rng.choice(3, count, p=[0.7, 0.2, 0.1])
        if self.has_tiny_site:
            self.people.site[-rng.integers(8, 60) :] = MAX_SITES - 1
        self.has_x = self.dosage_kind in ("pgen", "hard calls")
        self.lead = rng.binomial(2, np.array([0.1, 0.3, 0.6])[self.people.ancestry]).astype(float)
        self.table = self._covariates()
        self.traits = self._traits()
        self.leavers = np.flatnonzero((self.people.site < 2) & (rng.random(count) < 0.01))
        for name, values in self.traits.items():
            is_missing = rng.random(count) < self._one_of([0, 0.03, 0.03, 0.6])
            is_missing |= self.people.site == rng.integers(20)
            is_missing &= name != "half" or count < MIN_LARGE_COHORT
            is_missing[self.leavers] = True
            self.table[name] = np.where(is_missing, np.nan, values)

    def __str__(self) -> str:
        extras = ", a tiny site" * int(self.has_tiny_site) + ", withdrawals" * int(
            self.has_withdrawals
        )
        size = f"{self.count} people, {len(set(self.people.site))} sites"
        return (
            f"{size}, {len(self.pcs)} PCs {self.pc_kind}, {self.dosage_kind}, {self.simd}{extras}"
        )

    def _one_of(self, choices: list[Any]) -> Any:
        return choices[self.rng.integers(len(choices))]

    def _covariates(self) -> pd.DataFrame:
        rng, count, site = self.rng, self.count, self.people.site
        centres = self._one_of([1, 4, 30]) * rng.normal(size=(3, len(self.pcs)))
        centres[:, 2:] *= 0.1 * (np.arange(len(self.pcs) - 2) % 2 == 0)
        pcs = centres[self.people.ancestry] + rng.normal(size=(count, len(self.pcs)))
        if self.pc_kind == "by site":
            pcs = (
                pcs + 30 * rng.normal(size=(MAX_SITES, len(self.pcs)))[site]
            ) * 10 ** rng.uniform(-2, 2, (MAX_SITES, len(self.pcs)))[site]
        elif self.pc_kind == "outliers":
            pcs[rng.choice(count, 6)] *= 10 ** rng.uniform(1, 2.7, (6, 1))
        elif self.pc_kind == "not PCs":
            pcs[:, 1:4] = np.c_[
                np.exp(2 * pcs[:, 3]), pcs[:, 3] > 2, 2e4 + rng.integers(9, size=count)
            ]
        elif self.pc_kind == "missing":
            pcs[rng.random(pcs.shape) < 0.15 / len(self.pcs)] = np.nan
        elif self.pc_kind == "collinear":
            pcs[:, 2] = pcs[:, 0] + pcs[:, 0].std() * 10 ** rng.uniform(-3.5, -1) * pcs[:, 3]
            pcs[site == 1, 1] = 0
        table = pd.DataFrame(pcs * 10 ** rng.uniform(-3, 1), columns=self.pcs)
        x = self.people.x
        table["age"], table["sex"] = np.round(55 + 8 * x[0], 1), 1 + x[1].astype(int)
        table["year"], table["skewed"] = 2020 - np.round(table["age"]), x[3] ** 1.5
        table["seconds"] = 1.6e9 + 1e6 * x[2]
        table["batch"] = [f"b{n}" for n in rng.integers(self._one_of([2, 4, 12]), size=count)]
        table["centre"] = [f"c{n}" for n in rng.choice(4, count, p=[0.6, 0.3, 0.08, 0.02])]
        # The stratum is a tenth of the people, and mostly of one ancestry.
        odds = np.where(self.people.ancestry == 1, 0.25, 0.03)
        table["smoker"] = (rng.random(count) < odds).astype(int)
        table["group"] = (self.people.ancestry == np.median(self.people.ancestry)).astype(int)
        return table

    def _traits(self) -> dict[str, Floats]:
        rng, people = self.rng, self.people
        risk = self._one_of([0.1, 0.4, 1.2]) * rng.normal(size=MAX_SITES)[people.site]
        risk += 0.4 * people.ancestry + 0.4 * people.x[:2].sum(0) + 0.2 * self.lead
        risk -= risk.mean()
        # The traits share their noise, so a variant that is drawn for one affects the others.
        noise = rng.logistic(size=self.count)
        traits = {
            name: 1.0 * (logit(max(rate, 40 / self.count)) + risk + noise > 0)
            for name, rate in CASE_RATES.items()
        }
        traits["steep"] = 1.0 * (3 * (people.x[0] - people.x[0].mean()) + risk + noise > 0)
        for name, unit in UNITS.items():
            tail = self._one_of([rng.normal(size=self.count), rng.standard_t(2, self.count)])
            traits[name] = unit * (self._one_of([0, 17, 1e3]) + risk + noise / 2 + tail / 2)
        traits["lognormal"] = np.exp(risk + noise)
        traits["mistyped"] = 5 + risk + noise / 2
        traits["mistyped"][rng.choice(self.count, 3)] *= 10 ** rng.uniform(1, 4, 3)
        traits["explained"] = self.lead + people.x[0] + 0.01 * noise
        return traits

    def draw_scans(self, count: int) -> list[Model]:
        """A large cohort's first two get the thinner recipes, which random scans seldom do."""
        scans = [self._draw_scan() for _ in range(count)]
        if self.count >= MIN_LARGE_COHORT:
            plain = ["age", "seconds", "skewed"]
            own = Model("half", plain, site_covar=self.pcs, site_intercepts=True)
            scans[:2] = own, Model("half", [*plain, *self.pcs])
        return scans

    def _draw_scan(self) -> Model:
        binary = [*CASE_RATES, "steep"]
        trait = self._one_of([*binary, *binary, *UNITS, "lognormal", "mistyped", "explained"])
        plain = [[], ["age", "sex"], ["age", "sex"], ["year", "sex"], ["age", "seconds", "skewed"]]
        covariates = self._one_of(plain)
        pcs = self._one_of([*[self.pcs] * 3, self.pcs[:2], self.pcs[1:], []])
        if (
            self.rng.random() < 0.12
        ):  # Many people are then alike, and so are their rounding errors.
            covariates, pcs = self._one_of([[], ["sex"]]), []
        is_own, draws = self.rng.random() < 0.5, iter(self.rng.random(9))

        def sometimes(chance: float, value: Any, otherwise: Any = None) -> Any:
            return value if next(draws) < chance else otherwise

        return Model(
            trait,
            covariates if is_own else [*covariates, *pcs],
            site_covar=pcs if is_own else [],
            site_cat_covar=sometimes(0.12, ["batch"], []),
            cat_covar=sometimes(0.1, ["centre"], []),
            site_intercepts=sometimes(0.6, True, False),
            test=sometimes(0.15 * (trait in binary), "wald"),
            stratum=sometimes(0.25, self._one_of(["smoker=1", "sex=1", "group=1"])),
            condition=sometimes(0.2, [LEAD], []),
            offsets=sometimes(0.15 * (self.count <= MAX_SMALL_COHORT), "step1"),
            males=sometimes(0.2 * self.has_x, "sex=1"),
        )

    def _dosages(self, is_on_x: bool) -> Floats:
        dosages = _draw_variant(self.people, self.traits, self.lead, self.rng)
        if self.rng.random() < 0.12:  # A known locus, with a log odds ratio of up to 3.
            effect = self._one_of([-1, 1]) * 10 ** self.rng.uniform(-1.3, 0.5)
            is_case = self.traits[self._one_of([*CASE_RATES])]
            chance = expit(self.rng.uniform(-5, 3) + effect * (is_case - is_case.mean()))
            dosages = 1.0 * self.rng.binomial(2, chance)
        if is_on_x:
            is_hemizygous = (self.people.x[1] == 0) & (dosages >= 0)
            haploid = 2.0 * (2 * self.rng.random(self.count) < dosages)
            dosages = np.where(is_hemizygous, haploid, dosages)
        return np.rint(dosages) if self.dosage_kind == "hard calls" else dosages

    def write(self, folder: Path, variants: int) -> Path:
        on_x = range(variants - variants // 6 * self.has_x, variants)
        dosages = (self._dosages(n in on_x) if n else self.lead for n in range(variants))
        if self.dosage_kind == "floats":
            dosages = np.array(list(dosages))
        write_sites(folder, self.people.site, self.table, variants, dosages)
        declare_true_values(
            folder, [*self.pcs, *UNITS, "lognormal", "mistyped", "explained", "skewed", "age"]
        )
        listed = "CHROM\tPOS\tID\tREF\tALT\n" + "".join(
            f"{'X' if n in on_x else 1}\t{FIRST_POSITION + n}\tv{n}\tA\tG\n"
            for n in range(variants)
        )
        (folder / "variants.tsv").write_text(listed)
        for number in np.unique(self.people.site):
            site = folder / "sites" / f"site{number}"
            people = np.flatnonzero(self.people.site == number)
            (site / "genotypes.pvar").write_text("#" + listed)
            if self.dosage_kind == "off the grid":
                _convert(site, OFF_GRID_FORMATS[number % len(OFF_GRID_FORMATS)])
            elif self.dosage_kind == "floats":
                _write_floats(site, people, dosages[:, people], is_bcf=number % 2 == 0)
            if self.count <= MAX_SMALL_COHORT:
                self._write_offsets(site, people)
        return folder

    def _write_offsets(self, site: Path, people: Floats) -> None:
        signal = self.traits["half"][people] - 0.5
        noise = self.rng.normal(size=(2, len(people)))
        lines = ["FID_IID " + " ".join(f"0_p{person}" for person in people)]
        for chromosome, values in zip([1, 23], (signal + noise) * [[0.3], [2]]):
            lines.append(f"{chromosome} " + " ".join(f"{value:.6g}" for value in values))
        listed = []
        for number, name in enumerate(self.traits, 1):
            (site / f"step1_{number}.loco").write_text("\n".join([*lines, ""]))
            listed.append(f"{name} step1_{number}.loco\n")
        (site / "step1_pred.list").write_text("".join(listed))

    def withdraw(self, folder: Path) -> None:
        for number in np.unique(self.people.site[self.leavers]):
            leavers = self.leavers[self.people.site[self.leavers] == number]
            draft = folder / "sites" / f"site{number}" / "draft"
            draft.write_text("".join(f"p{person}\n" for person in leavers))
            draft.rename(draft.with_name("withdrawn.txt"))


def _write_floats(site: Path, people: Floats, dosages: Floats, is_bcf: bool) -> None:
    """Replaces a site's PGEN files by dosages that no 16-bit code holds."""
    for path in site.glob("genotypes.p*"):
        path.unlink()
    dosages = np.where(dosages < 0, np.nan, dosages.round(6))
    records = [(FIRST_POSITION + n, "A", "G", row) for n, row in enumerate(dosages)]
    write_vcf(site, [f"p{person}" for person in people], records)
    if is_bcf:
        tool("bcftools", "view", "-Ob", "-o", site / "genotypes.bcf", site / "genotypes.vcf.gz")
        (site / "genotypes.vcf.gz").unlink()
