"""Finds the people whose fitted probability in the null model tends to 0 or 1."""

import math
from fractions import Fraction

import numpy as np
from scipy import optimize, sparse, special


def separated(x, y):
    """Who they are, given a row of `x` for each column of the model.

    Someone is separated if a combination of the columns agrees strictly with their outcome, and
    disagrees with nobody's. The sum of two such combinations is another, so one linear programme
    finds them all (Konis 2007).
    """
    if _has_moderate_maximum(x, y):
        return np.zeros(len(y), bool)
    people, columns = len(y), len(x)
    margins = sparse.csr_matrix((x * (2 * y - 1)).T)
    found = optimize.linprog(
        np.r_[np.zeros(columns), -np.ones(people)],
        A_ub=sparse.hstack([-margins, sparse.identity(people)]),
        b_ub=np.zeros(people),
        bounds=[(None, None)] * columns + [(0, 1)] * people,
    )
    assert found.success, found.message
    return found.x[columns:] > 0.5


def exactly_separated(x, y):
    """The same in exact arithmetic on the values' decimals, which a code such as 9999999 needs."""
    margins = np.array([_as_integers(row) for row in x * (2 * y - 1)], object).T
    found = np.zeros(len(y), bool)
    while not found.all() and (moves := _separating_moves(margins[~found])).any():
        found[~found] = moves > 0
    return found


def _as_integers(values):
    exact = [Fraction(str(value)) for value in values]
    unit = math.lcm(*(value.denominator for value in exact))
    return [int(value * unit) for value in exact]


def _separating_moves(margins):
    """Each person's move along a separating combination, or zeros if there is none.

    The first phase of the simplex method looks for multipliers of at least 1 that make the margins
    cancel. If there are none, its prices are such a combination (Farkas's lemma).
    """
    target = -margins.sum(axis=0)
    margins, count = margins * np.where(target < 0, -1, 1).astype(object), len(target)
    # Each row has a basic variable's value and a row of the basis's inverse.
    table = np.c_[np.abs(target), np.eye(count, dtype=int).astype(object)] * Fraction(1)
    is_artificial = np.ones(count, bool)
    while is_artificial.any():
        prices = np.array(_as_integers(table[is_artificial, 1:].sum(axis=0)), object)
        moves = -(margins @ prices)
        if moves.min() >= 0:
            return moves
        column = table[:, 1:] @ margins[moves.argmin()]
        # The lexicographic rule prevents cycling.
        row = min(np.flatnonzero(column > 0), key=lambda k: tuple(table[k] / column[k]))
        pivot = table[row] / column[row]
        table = table - np.outer(column, pivot)
        table[row], is_artificial[row] = pivot, False
    return np.zeros(len(margins))


def _has_moderate_maximum(x, y):
    """Whether Newton's method soon stops moving anybody. That is quicker than the programme."""
    log_odds = np.zeros(len(y))
    for _ in range(20):
        case, control = special.expit(log_odds), special.expit(-log_odds)
        # `y - case` would round to zero for a case who is far out, and hide that they still move.
        residuals = np.where(y == 1, control, -case)
        try:
            change = np.linalg.solve(x * (case * control) @ x.T, x @ residuals) @ x
        except np.linalg.LinAlgError:
            return False
        if np.abs(change).max() < 1e-5:
            return True
        log_odds += change
    return False
