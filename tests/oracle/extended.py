"""The pooled fits in extended precision, for rows at the end of float64's digits.

`fast` finds a logistic fit's maximum. If its SE is large, steps in extended precision refine it.
"""

import numpy as np

from . import fast
from .design import ML_BOUND, Fit

EXTENDED = np.longdouble
# From this SE on, the tolerance and the rounding of `fast` could show in an estimate.
MIN_REFINED_SE = 30
# A column is collinear if the earlier ones leave less than this share of its variation.
MIN_INDEPENDENT_SHARE = 1e-10


class Basis:
    """Orthonormal rows that span the columns, which must be independent."""

    def __init__(self, columns):
        self.rows = np.zeros((0, len(columns[0])), EXTENDED)
        for column in columns:
            column = self.residual(self.residual(column))
            self.rows = np.vstack([self.rows, column / np.sqrt(column @ column)])

    def residual(self, values):
        values = np.asarray(values, EXTENDED)
        for _ in range(2):
            values = values - np.dot(np.dot(self.rows, values), self.rows)
        return values


def least_squares(y, h, covariates):
    """`y` and `h` are the trait and the genotype, less what that many covariates explain."""
    squares = h @ h
    beta = h @ y / squares
    left = y - beta * h
    return Fit("OLS", beta, np.sqrt(left @ left / (len(y) - covariates - 1) / squares))


class Logistic:
    """The fits of `--firth fallback`. No log-F fit has an SE that needs extended precision."""

    def __init__(self, basis, y):
        self.basis, self.y = basis, y
        rows = basis.rows.astype(float)
        self.null = fast._maximum_likelihood(rows, y, np.zeros(len(rows))).coefficients

    def fit(self, g, h):
        """Returns the `Fit` of the genotype `g`, whose residual is `h`, or else None."""
        g = h if h.var() < 1e-3 * g.var() else g - np.median(g)
        scale = np.sqrt(g @ g)
        x, start = np.vstack([self.basis.rows, g / scale]), np.append(self.null, 0)

        def estimate(point):
            return point.coefficients[-1] / scale, 1 / point.root[-1, -1] / scale

        point = fast._maximum_likelihood(x.astype(float), self.y, start)
        if point and np.abs(estimate(point)).max() <= ML_BOUND:
            return Fit("ML", *estimate(point))
        point = fast._firth(x.astype(float), self.y, start)
        if point is None or estimate(point)[1] < MIN_REFINED_SE:
            return point and Fit("FIRTH", *estimate(point))
        beta, se = _refine(x, self.y, point)
        return Fit("FIRTH", beta / scale, se / scale)


def _penalised_score(x, y, coefficients):
    """Returns the gradient of Firth's objective, and the last coefficient's SE."""
    sign = 2 * y - 1
    margin = sign * np.dot(coefficients, x)
    tail = np.exp(-np.abs(margin))
    residual = sign * np.where(margin > 0, tail, 1) / (1 + tail)
    weighted = x * (np.sqrt(tail) / (1 + tail))
    whitened = Basis(weighted).rows
    hat = (whitened * whitened).sum(0)
    return np.dot(x, residual + hat * (0.5 - (y - residual))), 1 / (whitened[-1] @ weighted[-1])


def _refine(x, y, point):
    """Takes Newton-Raphson steps whose matrix comes from differences of the gradient."""
    coefficients = point.coefficients.astype(EXTENDED)
    moves = 1e-6 * np.linalg.inv(point.root)
    gradient, _ = _penalised_score(x, y, coefficients)
    changes = [_penalised_score(x, y, coefficients + move)[0] - gradient for move in moves]
    for _ in range(2):
        shares = np.linalg.solve(np.array(changes, float).T, gradient.astype(float))
        coefficients = coefficients - shares @ moves
        gradient, se = _penalised_score(x, y, coefficients)
    return coefficients[-1], se
