"""One site's polygenic offsets by dense solves, as `gateway/polygenic/mod.rs` defines them."""

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray
from scipy.linalg import orth
from scipy.optimize import nnls

Array = NDArray[np.float64]
FOLDS, BLOCK_VARIANTS, LINKAGE_PEOPLE = 5, 1000, 8192


def lot(person: str) -> int:
    encoded = bytes([len(person)]) + person.encode()
    digest = blake3(encoded, derive_key_context="cofit polygenic fold").digest(4)
    return int.from_bytes(digest, "little")


def adjusted(values: Array, covariates: Array) -> Array:
    basis = orth(covariates)
    return values - basis @ (basis.T @ values)


def winsorised(values: Array) -> Array:
    centre = np.sort(values)[len(values) // 2]
    limit = 7.5 * np.sort(abs(values - centre))[len(values) // 2]
    return values.clip(centre - limit, centre + limit)


def predictions(
    ids: list[str],
    dosages: Array,
    chromosomes: NDArray[np.int64],
    covariates: Array,
    residuals: Array,
    pooled: tuple[Array, Array, int],
    heritability: float,
) -> dict[int, Array]:
    """Each chromosome's prediction from the others. `pooled` has the scores, spreads and people."""
    steps = (127 * dosages).round()
    dosages = np.where(np.isnan(steps), np.floor(np.nanmean(steps, 0) + 0.5), steps) / 127
    mean = dosages.mean(0)
    scores, spreads, everybody = pooled
    others = (scores - residuals @ (dosages - mean)) / spreads
    z = adjusted(dosages / np.sqrt(mean * (1 - mean / 2)), covariates)
    residuals, lots = adjusted(residuals, covariates), np.array([lot(person) for person in ids])
    penalty = z.shape[1] * (1 - heritability) / heritability

    def ridge(gram: Array, right_side: Array) -> Array:
        return np.linalg.solve(gram + penalty * np.eye(len(gram)), right_side)

    own, borrowed, gram = np.zeros_like(z), np.zeros_like(z), z.T @ z
    for held in lots % FOLDS == np.arange(FOLDS)[:, None]:
        own[held] = z[held] * ridge(gram - z[held].T @ z[held], (residuals * ~held) @ z)
    chosen = np.argsort(lots, kind="stable")[:LINKAGE_PEOPLE]
    linked = adjusted(z[chosen], covariates[chosen]) * ((everybody - len(z)) / len(chosen)) ** 0.5
    for number in set(chromosomes):
        columns = np.flatnonzero(chromosomes == number)
        for block in np.split(columns, range(BLOCK_VARIANTS, len(columns), BLOCK_VARIANTS)):
            effects = ridge(linked[:, block].T @ linked[:, block], others[block])
            borrowed[:, block] = z[:, block] * effects

    prior = 4 * residuals.std() * np.eye(2)
    wholes = np.c_[own.sum(1), borrowed.sum(1)]
    weights = nnls(np.r_[wholes, prior], np.r_[residuals, prior.sum(1)])[0]
    terms = weights[0] * own + weights[1] * borrowed
    return {number: terms @ (chromosomes != number) for number in {*chromosomes, 23}}
