"""A cohort with times to an event, and its pooled Cox fit, computed from each risk set in turn."""

import numpy as np
from known_issues.study import Study, snps
from scipy.special import expit

AUTOSOMAL, ON_X = snps(40), snps(4, "X", 5_000_000)


def cohort(folder, people):
    """Ages are in quarters of a year, so many are tied. Only some variants have an ordinary fit."""
    study = Study(folder, AUTOSOMAL + ON_X, sites=len(people), people=people)
    random, size, table = study.random, len(study.home), study.table
    table["sex"], table["pc"] = random.integers(1, 3, size), study.normal()
    table["batch"] = random.choice(["p", "q", "r"], size)
    for k, variant in enumerate(AUTOSOMAL):
        dosages = random.binomial(2, [0.3, 0.01, 0.5, 0.04, 0.88][k % 5], size) * 1.0
        if k % 3:
            noisy = dosages + random.normal(0, 0.1, size) * (random.random(size) < 0.3)
            dosages = noisy.clip(0, 2).round([3, 5][k % 3 - 1])
        study.dosages[variant] = dosages
    for variant in ON_X:
        male = 2 * (study.dosages[variant] > 0)
        study.dosages[variant] = np.where(table.sex == 1, male, study.dosages[variant])
    g = [study.dosages[variant] for variant in AUTOSOMAL]
    risk = 0.5 * table.y + table.pc * study.at("ab") + 0.4 * g[0] + 2.2 * g[3] + 1.2 * g[6]
    wait, follow_up = random.exponential(60 * np.exp(-risk)), random.uniform(0, 15, size)
    table["age_in"] = table.age + random.integers(0, 4, size) / 4
    table["age_out"] = table.age_in + np.ceil(4 * np.minimum(wait, follow_up)) / 4
    table["chd"] = (wait < follow_up) * 1.0
    g[16][table.chd == 1] = g[21][table.chd == 1] = 0
    g[36][:] = (table.chd == 1) & (table.age_out - table.age_in < 0.3)
    g[30][:] = (1 + 0.2 * table.y + random.normal(0, 0.002, size)).clip(0, 2).round(4)
    return study


def at_risk(table, entry):
    """Keeps the people who are at risk at one of the event times of their `site`."""
    table = table.assign(start=table[entry] if entry else -np.inf).query("start < age_out")
    table = table[table.chd.notna()]
    events = table[table.chd == 1]
    site, start, end = (table[name].to_numpy()[:, None] for name in ("site", "start", "age_out"))
    time = events.age_out.to_numpy()
    return table[((site == events.site.to_numpy()) & (start < time) & (time <= end)).any(axis=1)]


class PooledCox:
    """Fits the rows of `at_risk`, with these covariates."""

    def __init__(self, table, covariates):
        self.event, self.covariates = table.chd.to_numpy(), covariates
        self.sets = [
            (np.flatnonzero((table.site == site) & (table.start < t) & (t <= table.age_out)), tied)
            for (site, t), tied in table[table.chd == 1].value_counts(["site", "age_out"]).items()
        ]
        self.null, _, self.height = self._climb(covariates, np.zeros(covariates.shape[1]), False)

    def _sums(self, x, theta, penalised):
        eta = x @ theta
        height, score, information = self.event @ eta, self.event @ x, 0
        for members, tied in self.sets:
            risk, rows = np.exp(eta[members]), x[members]
            mean = risk @ rows / risk.sum()
            height, score = height - tied * np.log(risk.sum()), score - tied * mean
            information += tied * ((rows - mean).T * risk) @ (rows - mean) / risk.sum()
        if penalised:
            height -= np.log(np.cosh(theta[-1] / 2))
            score[-1] += 0.5 - expit(theta[-1])
            information[-1, -1] += expit(theta[-1]) * expit(-theta[-1])
        return height, score, information

    def _climb(self, x, theta, penalised):
        for _ in range(80 if penalised else 14):
            height, score, information = self._sums(x, theta, penalised)
            step = np.linalg.solve(information, score)
            if (length := abs(step).max(initial=0)) < 1e-9:
                return theta, information, height
            theta = theta + step * min(1, max(1, abs(theta[-1]) / 8) / length)
        return None

    def fit(self, genotype):
        """Returns METHOD, BETA, SE and CHISQ."""
        x = np.column_stack([self.covariates, genotype])
        for method in "ML", "LOGF":
            if found := self._climb(x, np.append(self.null, 0), method == "LOGF"):
                beta, se = found[0][-1], np.linalg.inv(found[1])[-1, -1] ** 0.5
                if method == "LOGF" or max(abs(beta), se) <= 5:
                    return method, beta, se, 2 * (found[2] - self.height)
