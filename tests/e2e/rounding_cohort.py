"""Consortia whose rounding errors do not average out, and their fits in extended precision.

They have traits in large units, fine dosages, close proxies of a conditioning variant, faint
dosages that only cases have, a site that lacks most variants, and sites with a few cases.
"""

import gzip
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pandas as pd
from oracle import Report
from oracle.comparison import TOLERANCE
from oracle.extended import (
    EXTENDED,
    MIN_INDEPENDENT_SHARE,
    Basis,
    Logistic,
    least_squares,
)
from oracle.fill import filled
from scipy.special import expit, logit

from .cluster import NO_ADMISSION
from .cohorts import declare_true_minus_nines, declare_true_values, write_phenotypes

# Faint dosages have no carriers.
RULES = {**NO_ADMISSION, "min_carriers": 0}
SITES = 5
# Dosages are whole multiples of one divided by this.
STEPS = 10**6
UNITS = {"unit": 1, "tens": 30, "hundreds": 500, "income": 3e4, "millions": 1e6}
# A large effect of every variant that follows the year of birth.
AFFECTED = [f"affected{number}" for number in range(5)]
CASE_RATES = {"common": 0.3, "uncommon": 0.08, "few": 0.004}
KINDS = ("fine", "proxy", "by year", "faint", "ordinary")
# Only Firth's logistic fits have an SE at which rounding matters.
FIRTH = ["--firth", "fallback"]


class Model(NamedTuple):
    trait: str
    covariate: str = "age"
    site_intercepts: bool = False
    conditioned: bool = False

    def arguments(self):
        options = ["--site-intercepts"] * self.site_intercepts
        options += ["--condition", "v0"] * self.conditioned
        options += FIRTH * (self.trait in CASE_RATES)
        return ["--pheno", self.trait, "--covar", self.covariate, *options]


def write_sites(folder: Path, sites, table, dosages, on_x=False):
    """Writes each site's people. A site lacks a variant if it has no dosage for it."""
    chromosome, first = ("X", 50_000_000) if on_x else ("1", 1)
    starts = [f"{chromosome}\t{first + n}\tv{n}\tA\tG" for n in range(len(dosages))]
    header = f"##fileformat=VCFv4.2\n##contig=<ID={chromosome}>\n"
    header += '##FORMAT=<ID=DS,Number=A,Type=Float,Description="Dosage">\n'
    header += "#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT\t"
    for site in np.unique(sites):
        path, here = folder / "sites" / f"site{site}", np.flatnonzero(sites == site)
        ids = [f"p{person}" for person in here]
        write_phenotypes(path, table.iloc[here].assign(IID=ids))
        declare_true_minus_nines(path, table)
        if on_x:
            declared = 'sex = "phenotypes.tsv"\nhaploid_ds = "0-2"\n'
            (path / "declarations.toml").write_text(declared)
        with gzip.open(path / "genotypes.vcf.gz", "wt", compresslevel=1) as out:
            out.write(header + "\t".join(ids) + "\n")
            for start, row in zip(starts, dosages):
                values, places = np.unique(row[here].astype(float), return_inverse=True)
                texts = np.array(["." if v != v else repr(v) for v in values.tolist()], object)
                if list(texts) != ["."]:
                    cells = "\t".join(texts[places])
                    out.write(f"{start}\t.\t.\t.\tDS\t{cells}\n")
    listed = "".join(f"{start}\n" for start in starts)
    (folder / "variants.tsv").write_text("CHROM\tPOS\tID\tREF\tALT\n" + listed)
    numbers = table.select_dtypes("number").fillna(0)
    declare_true_values(folder, [name for name in numbers if not numbers[name].isin([0, 1]).all()])
    return folder


class RoundingCohort:
    """The first variant is the one to condition on, and the last site lacks it."""

    def __init__(self, people, variants, seed, kinds=KINDS):
        self.rng = rng = np.random.default_rng(seed)
        self.site = np.sort(rng.choice(SITES, people))
        self.cohort = rng.integers(3, size=people)
        self.table = pd.DataFrame({"age": np.round(rng.normal(55, 8, people), 1)})
        self.table["year"] = 1500 + 100 * self.site + self.cohort
        for name, unit in UNITS.items():
            self.table[name] = np.round(unit * (4 + rng.normal(size=people) + 0.3 * self.site), 3)
        for name, rate in CASE_RATES.items():
            cases = rng.random(people) < expit(logit(rate) + 0.5 * (self.site - 2))
            cases[np.searchsorted(self.site, range(SITES))] = True
            self.table[name] = cases * 1.0
        imputed = 0.9 * rng.binomial(2, 0.3, people) + 0.05 + 0.1 * rng.random(people)
        self.lead = np.where(self.site == SITES - 1, np.nan, self._steps(imputed, 3))
        self.kinds = ["lead", *(kinds[n % len(kinds)] for n in range(variants - 1))]
        self.dosages = np.array([self._draw(kind) for kind in self.kinds], EXTENDED) / STEPS
        by_year = self.dosages[np.equal(self.kinds, "by year")][:32].astype(float)
        for name in AFFECTED:
            effects = rng.uniform(0.3, 3.6, len(by_year))
            self.table[name] = np.round(effects @ by_year + rng.normal(size=people), 4)

    def write(self, folder):
        return write_sites(folder, self.site, self.table, self.dosages)

    @staticmethod
    def _steps(dosages, decimals):
        return np.round(dosages * 10**decimals) * (STEPS // 10**decimals)

    def _draw(self, kind):
        """Returns one variant's dosages, in steps."""
        rng, people = self.rng, len(self.site)
        if kind == "lead":
            return self.lead
        if kind == "by year":
            return rng.binomial(2, rng.uniform(0.1, 0.95, 3)[self.cohort] ** 2) * float(STEPS)
        if kind == "proxy":
            steps, step = self.lead.copy(), rng.choice([100, 1000, 1000, 40_000])
            differing = rng.choice(people, int(10 ** rng.uniform(1, 3)), replace=False)
            steps[differing] += step * rng.choice([-1, 1], len(differing))
        elif kind == "faint":
            cases = np.flatnonzero(self.table[rng.choice(list(CASE_RATES))])
            steps, carriers = np.zeros(people), rng.choice(cases, rng.integers(2, 20))
            steps[carriers] = rng.choice([100, 1000, 10_000]) * rng.integers(1, 4, len(carriers))
        else:
            frequency = 10 ** rng.uniform(-2.7, -1.7 if kind == "fine" else -0.3)
            calls = rng.binomial(2, frequency, people)
            dosages = 0.8 * calls + 0.4 * frequency * rng.random(people)
            steps = self._steps(dosages, 6 if kind == "fine" else rng.choice([0, 3, 4, 6]))
            is_high = self.table["income"] > self.table["income"].median()
            at_random, lacking = rng.random(people) < 0.05, self.site == SITES - 1
            patterns = [lacking, at_random & is_high] + [at_random, False] * (kind == "ordinary")
            steps = np.where(patterns[rng.integers(len(patterns))], np.nan, steps)
        return 2 * STEPS - steps if rng.random() < 0.25 else steps

    def fits(self, model):
        """Returns each variant's `Fit`, its status if it has none, or None if either will do."""
        columns = [self.site == site for site in range(SITES)]
        columns = columns if model.site_intercepts else [np.ones(len(self.site))]
        columns += [self.table[model.covariate].to_numpy()]
        sites = self.site if model.site_intercepts else None
        basis = Basis(columns + [filled(self.dosages[0], sites)] * model.conditioned)
        y = self.table[model.trait].to_numpy()
        logistic, residual = model.trait in CASE_RATES and Logistic(basis, y), basis.residual(y)

        def fit(dosages):
            g = filled(self._centred(dosages), sites)
            h = basis.residual(filled(self._less_lead(dosages), sites) if model.conditioned else g)
            share = h.var() / g.var() / MIN_INDEPENDENT_SHARE if np.ptp(g) > 0 else 0
            if share < 1.001:
                return "COLLINEAR" if share < 0.999 else None
            return logistic.fit(g, h) if logistic else least_squares(residual, h, len(basis.rows))

        return list(map(fit, self.dosages))

    def _less_lead(self, dosages):
        """Takes the lead out of a proxy exactly. Extended precision would miss 1e-6 at an SE of 1e8."""
        lead = self.dosages[0]
        signs = (0, 1, -1) if np.array_equal(np.isnan(dosages), np.isnan(lead)) else (0,)
        choices = (self._centred(dosages - sign * np.nan_to_num(lead)) for sign in signs)
        return min(choices, key=np.nanvar)

    @staticmethod
    def _centred(dosages):
        """Subtracts the median exactly. Beside a 2, even extended precision blurs a faint dosage."""
        steps = np.round(dosages * STEPS)
        return (steps - np.round(np.nanmedian(steps))) / STEPS

    def compare(self, rows, fits):
        """Returns a `Report`. A row may be `NO_CONVERGENCE`, and the report counts those."""
        report = Report()
        assert len(rows) == len(fits)
        for row, fit, dosages, kind in zip(rows, fits, self.dosages, self.kinds):
            has_estimate = row["STATUS"] == "OK"
            got = row["METHOD"] if has_estimate else row["STATUS"]
            report.kinds[got if fit else "without a reference"] += 1
            found = {"N": int(row["N"]), "N_CALLED": row["N_CALLED"]}
            wanted = {"N": len(dosages), "N_CALLED": str(np.sum(~np.isnan(dosages)))}
            if fit and (got != "NO_CONVERGENCE" or isinstance(fit, str)):
                found["METHOD"], wanted["METHOD"] = got, getattr(fit, "method", fit)
            name = f"{row['ID']} ({kind})"
            if found != wanted:
                report.problems.append(f"{name}: {found}, not {wanted}")
            elif fit and has_estimate:
                errors = EXTENDED(row["BETA"]) - fit.beta, EXTENDED(row["SE"]) - fit.se
                error = float(np.abs(errors).max())
                report.worst = max(report.worst, error)
                if not error <= TOLERANCE:
                    report.problems.append(f"{name}: off by {error:.1e}, with SE {row['SE']}")
        return report
