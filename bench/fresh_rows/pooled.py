"""The pooled fits of many variants at once. Arrays have a row for each variant."""

import numpy as np
from numpy.typing import NDArray
from oracle.design import COLLINEAR_BELOW, ML_BOUND, Design, Fit
from oracle.separation import separated
from scipy.special import expit

Floats = NDArray[np.float64]

# Newton-Raphson stops before a step that moves neither BETA nor anybody's probability by this much.
MIN_MOVE = 1e-10
MAX_MOVE = 2.0
MAX_STEPS = 200
# This is added to the information, since only people who are far out may bear on some coefficient.
RIDGE = 1e-14
# A climb that gets this far is on its way to a maximum beyond ML's bounds, or to none.
MAX_BETA = 4 * ML_BOUND


def without(basis: Floats, values: Floats) -> Floats:
    """Returns what the orthonormal rows of `basis` leave of `values`."""
    for _ in range(2):
        values = values - values @ basis.T @ basis
    return values


def quickly_separated(x: Floats, y: Floats) -> NDArray[np.bool_]:
    """Like the oracle's `separated`, whose linear programme is too slow for a large cohort.

    Only people whom Newton-Raphson takes far out are tried, with the combinations of columns that
    move nobody else. If that missed anybody, every row's N would disagree.
    """
    x, sign, odds = np.linalg.qr(x.T)[0].T, 2 * y - 1, np.zeros(len(y))
    found = np.zeros(len(y), bool)
    for _ in range(MAX_STEPS // 4):
        miss = expit(-sign * odds)
        information = x * (miss * (1 - miss)) @ x.T + 1e-13 * np.eye(len(x))
        move = np.linalg.solve(information, x @ (sign * miss)) @ x
        if np.abs(move).max() < 1e-7:
            return found
        odds += move / max(1, np.max(np.abs(move) / np.maximum(MAX_MOVE, np.abs(odds))))
    is_far = sign * odds > 12
    sizes, combinations = np.linalg.eigh(x[:, ~is_far] @ x[:, ~is_far].T)
    free = combinations[:, sizes < 1e-13].T @ x[:, is_far]
    is_moved = np.abs(free).max(0, initial=0) > 1e-9
    if is_moved.any():
        free = free[:, is_moved] * (np.abs(free[:, is_moved]) > 1e-9)
        tried = np.flatnonzero(is_far)[is_moved]
        found[tried] = separated(free, y[tried])
    return found


class PooledFits:
    """Fits a design, which `tests/oracle` has made, with each variant in turn."""

    def __init__(self, design: Design):
        self.design, self.basis = design, design.basis
        if not design.logistic:
            self.left = without(self.basis, design.y - design.y.mean())
            return
        self.sign, self.sites, start = 2 * design.y - 1, [], 0
        # Few of the columns are independent at any one site, which makes the information cheap.
        for chosen in design.analysed.values():
            people = slice(start, start := start + chosen.sum())
            turn, sizes, rows = np.linalg.svd(self.basis[:, people], full_matrices=False)
            rank = np.sum(sizes > 1e-12)
            one, other = np.triu_indices(rank)
            pairs = (rows[one] * rows[other]).T
            self.sites.append((people, turn[:, :rank] * sizes[:rank], one, other, pairs))
        self.null = design.offset
        for _ in range(MAX_STEPS):
            residual, weight = self._residuals(self.null[None])
            step = np.linalg.solve(self._information(weight)[0], self.basis @ residual[0])
            move = step @ self.basis
            self.null = self.null + move * self._share(move[None], self.null[None])
            if np.abs(move * weight).max() < MIN_MOVE:
                return
        raise ArithmeticError("the fit without a variant did not converge")

    def fit(self, genotypes: Floats) -> list[Fit | str]:
        """Returns each variant's fit, or else its status."""
        centred = genotypes - genotypes.mean(1, keepdims=True)
        h = without(self.basis, centred)
        squares = np.square(h).sum(1)
        is_independent = squares > COLLINEAR_BELOW * np.square(centred).sum(1)
        kept = np.flatnonzero(is_independent & (np.ptp(genotypes, axis=1) > 0))
        fit = self._logistic if self.design.logistic else self._least_squares
        fits = dict(zip(kept, fit(h[kept])))
        return [fits.get(place, "COLLINEAR") for place in range(len(h))]

    def _least_squares(self, h: Floats) -> list[Fit | str]:
        squares = np.square(h).sum(1)
        betas = h @ self.left / squares
        variances = np.square(self.left - betas[:, None] * h).sum(1) / squares
        errors = np.sqrt(variances / self.design.degrees_of_freedom)
        return [Fit("OLS", beta, se) for beta, se in zip(betas, errors)]

    def _logistic(self, h: Floats) -> list[Fit | str]:
        fits = self._climb(h, is_penalised=False)
        is_ml = np.abs(fits[:, :2]).max(1) <= ML_BOUND
        fits[~is_ml] = self._climb(h[~is_ml], is_penalised=True)
        return [
            "NO_CONVERGENCE" if np.isnan(fit[0]) else Fit("ML" if ml else "LOGF", *fit)
            for ml, fit in zip(is_ml, fits)
        ]

    def _climb(self, h: Floats, is_penalised: bool) -> Floats:
        """Returns BETA, SE and the likelihood ratio, or NaN where no maximum was reached."""
        fits, places = np.full((len(h), 3), np.nan), np.arange(len(h))
        odds, beta = np.tile(self.null, (len(h), 1)), np.zeros(len(h))
        for _ in range(MAX_STEPS):
            if not len(places):
                break
            residual, weight = self._residuals(odds)
            cross, score = (weight * h) @ self.basis.T, residual @ self.basis.T
            solved = np.linalg.solve(self._information(weight), np.dstack([cross, score]))
            profiled = h - solved[..., 0] @ self.basis
            pull = np.tanh(beta / 2) / 2
            slope = np.einsum("ij,ij->i", residual, profiled) - is_penalised * pull
            curvature = np.einsum("ij,ij,ij->i", weight, profiled, profiled)
            curvature += is_penalised * (0.25 - pull**2)
            step = slope / curvature
            move = step[:, None] * profiled + solved[..., 1] @ self.basis
            is_done = np.abs(move * weight).max(1) < MIN_MOVE
            is_done &= np.abs(step) < MIN_MOVE * np.maximum(1, np.abs(beta) / 100)
            if is_done.any():
                losses = np.logaddexp(0, -self.sign * odds[is_done])
                gain = (np.logaddexp(0, -self.sign * self.null) - losses).sum(1)
                gain -= is_penalised * (np.logaddexp(beta / 2, -beta / 2) - np.log(2))[is_done]
                fits[places[is_done]] = np.c_[beta[is_done], curvature[is_done] ** -0.5, 2 * gain]
            share = np.minimum(self._share(move, odds), self._share(step[:, None], beta[:, None]))
            odds += share[:, None] * move
            beta += share * step
            goes_on = ~is_done & (is_penalised | (np.abs(beta) < MAX_BETA))
            if not goes_on.all():
                places, h, odds, beta = (part[goes_on] for part in (places, h, odds, beta))
        return fits

    def _residuals(self, odds: Floats) -> tuple[Floats, Floats]:
        """Returns the residuals and the weights. No probability is subtracted from one."""
        ratio = np.exp(np.minimum(self.sign * odds, 300))
        miss = 1 / (1 + ratio)
        return self.sign * miss, ratio * miss * miss

    def _information(self, weight: Floats) -> Floats:
        total = np.tile(RIDGE * np.eye(len(self.basis)), (len(weight), 1, 1))
        for people, turn, one, other, pairs in self.sites:
            part = np.empty((len(weight), turn.shape[1], turn.shape[1]))
            part[:, one, other] = part[:, other, one] = weight[:, people] @ pairs
            total += turn @ part @ turn.T
        return total

    @staticmethod
    def _share(move: Floats, odds: Floats) -> Floats:
        """Returns how much of each move to make. People who are far out may move further."""
        return 1 / np.maximum(1, (np.abs(move) / np.maximum(MAX_MOVE, np.abs(odds) / 4)).max(1))
