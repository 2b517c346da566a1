"""Finds the people whose fitted probability in the null model tends to 0 or 1."""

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
