"""The pooled fit of a model with site intercepts and site covariates, one site's block at a time.

The tests' oracle holds every site's columns for every person. With 620,000 people and 140 columns,
it takes minutes for a separated row. This takes seconds, but does not check the disclosure rules.
"""

from typing import NamedTuple

import numpy as np
from oracle import Data, Report, Scan, Variant, compare
from oracle.comparison import LOG10P_TOLERANCE, TOLERANCE
from oracle.design import ML_BOUND
from oracle.fill import filled
from scipy.special import expit

MAX_STEPS = 50
# A fit has converged when its step changes nobody's linear predictor by this much.
MIN_MOVE = 1e-9
# No step changes anybody's log odds by more than this.
MAX_MOVE = 2.0


class Block(NamedTuple):
    # Which of the site's people are analysed.
    people: np.ndarray
    y: np.ndarray
    # A row for each column, and the index of its coefficient among those of all sites.
    x: np.ndarray
    places: np.ndarray


class Maximum(NamedTuple):
    coefficients: np.ndarray
    # Of the last coefficient.
    se: float
    objective: float


class BlockModel:
    def __init__(self, data: Data, scan: Scan) -> None:
        self.data, self.blocks, self.columns = data, {}, len(scan.covar)
        names = [scan.pheno, *scan.covar, *scan.site_covar]
        tables = {name: site.phenotypes(names) for name, site in data.sites.items()}
        self.logistic = all(t[scan.pheno].dropna().isin([0, 1]).all() for t in tables.values())
        for name, table in tables.items():
            people, table = table.notna().all(axis=1).to_numpy(), table.dropna()
            if table[scan.pheno].nunique() < 2:
                continue
            own = table[list(scan.site_covar)]
            x = np.c_[table[list(scan.covar)], np.ones(len(own)), (own - own.mean()) / own.std()].T
            first, self.columns = self.columns, self.columns + 1 + own.shape[1]
            places = np.r_[: len(scan.covar), first : self.columns]
            self.blocks[name] = Block(people, table[scan.pheno].to_numpy(float), x, places)
        self.people = sum(len(block.y) for block in self.blocks.values())
        self.null = self._maximise(list(self.blocks.values()), np.zeros(self.columns))

    def _maximise(self, blocks: list[Block], at: np.ndarray, log_f: bool = False) -> Maximum | None:
        """Takes Newton-Raphson steps, with the log-F(1,1) penalty on the last coefficient or none."""
        for steps in range(MAX_STEPS):
            score, information, objective = np.zeros(len(at)), np.zeros((len(at), len(at))), 0.0
            for _, y, x, places in blocks:
                predictor = at[places] @ x
                mean = expit(predictor) if self.logistic else predictor
                weight = mean * (1 - mean) if self.logistic else 1
                score[places] += x @ (y - mean)
                information[np.ix_(places, places)] += (x * weight) @ x.T
                loss = (
                    np.logaddexp(0, (1 - 2 * y) * predictor) if self.logistic else (y - mean) ** 2
                )
                objective -= loss.sum()
            if log_f:
                score[-1] += 0.5 - expit(at[-1])
                information[-1, -1] += expit(at[-1]) * expit(-at[-1])
                objective -= np.log(np.cosh(at[-1] / 2))
            try:
                covariance = np.linalg.inv(information)
            except np.linalg.LinAlgError:  # A separated variant's weights have reached zero.
                return None
            step, variance = covariance @ score, covariance[-1, -1]
            move = max(np.abs(step[block.places] @ block.x).max() for block in blocks)
            if not self.logistic and steps == 2:
                return Maximum(at, np.sqrt(variance * -objective / (self.people - len(at))), 0)
            if self.logistic and move < MIN_MOVE:
                return Maximum(at, np.sqrt(variance), objective)
            at = at + (step / max(1, move / MAX_MOVE) if self.logistic else step)
        return None

    def fit(self, variant: Variant) -> tuple[str, float, float, float]:
        """Returns METHOD, BETA, SE and CHISQ. A missing dosage gets its site's mean."""
        dosages = self.data.dosages(variant)
        analysed = [filled(dosages[name][block.people]) for name, block in self.blocks.items()]
        blocks = [
            Block(people, y, np.vstack([x, g - g.mean()]), np.r_[places, self.columns])
            for (people, y, x, places), g in zip(self.blocks.values(), analysed)
        ]
        found = self._maximise(blocks, np.r_[self.null.coefficients, 0], log_f=self.logistic)
        if not self.logistic:
            return "OLS", found.coefficients[-1], found.se, (found.coefficients[-1] / found.se) ** 2
        method, plain = "LOGF", self._maximise(blocks, found.coefficients)
        if plain and max(abs(plain.coefficients[-1]), plain.se) <= ML_BOUND:
            method, found = "ML", plain
        return method, found.coefficients[-1], found.se, 2 * (found.objective - self.null.objective)


def compare_by_blocks(data: Data, scan: Scan, rows: list[dict[str, str]]) -> Report:
    """Refits those of `rows` that have an estimate."""
    model, report = BlockModel(data, scan), Report()
    if model.null is None:  # Some people are separated, and only the oracle finds out who.
        return compare(data, scan, rows, partial=True, jobs=1)
    for row in (row for row in rows if row["STATUS"] == "OK"):
        variant = Variant.of(row["CHROM"], row["POS"], row["REF"], row["ALT"])
        method, beta, se, chisq = expected = model.fit(variant)
        error = max(abs(float(row["BETA"]) - beta), abs(float(row["SE"]) - se))
        is_close = abs(float(row["CHISQ"]) - chisq) <= LOG10P_TOLERANCE * (1 + chisq)
        is_alike = (row["METHOD"], int(row["N"])) == (method, model.people)
        report.kinds[method] += 1
        report.worst = max(report.worst, error)
        if not (is_alike and is_close and error <= TOLERANCE):
            report.problems.append(f"{row}: the pooled fit is {expected} for {model.people} people")
    return report
