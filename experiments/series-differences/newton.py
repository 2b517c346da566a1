"""Shows how often two rounds of a rare variant's fit differ by a term that is mostly one site's.

The cohort is that of `two_rounds_do_not_differ_by_one_sites_error`. Each site's profile likelihood is exact here,
so the only error is that of cutting its Taylor series off. A degree of 2 is a Newton-Raphson round.
"""

import numpy as np
from numpy.polynomial import Chebyshev, Polynomial

SIZES = (3000, 1000, 1000, 500, 500)
VARIANTS = 400
# The rounding of a fine total of the score, and of an aim's as a share of the information's root.
FINE_NOISE, AIM_NOISE = 1e-6, 5e-3


def profile_score(cases: np.ndarray, people: np.ndarray, beta: np.ndarray) -> np.ndarray:
    """Takes one site's counts of non-carriers and carriers, and returns its score at each beta."""
    intercept = np.full_like(beta, -4.0)
    for _ in range(40):
        risk = 1 / (1 + np.exp(-np.stack([intercept, intercept + beta])))
        intercept += np.clip((cases.sum() - people @ risk) / (people @ (risk * (1 - risk))), -1, 1)
    return cases[1] - people[1] * risk[1]


def taylor(score: Chebyshev, point: float, degree: int) -> Polynomial:
    """Returns the score's series around `point`, for a likelihood of this degree."""
    terms = [score.deriv(k)(point) / np.prod(np.arange(1.0, k + 1)) for k in range(degree)]
    return Polynomial(terms)


def is_one_sites(parts: list[float], noise: float) -> bool:
    squares = np.square(parts)
    return bool(squares.max() > 0.9 * (squares.sum() + noise**2))


def rounds(sites: list[Chebyshev], degree: int, is_coarse: bool) -> tuple[bool, bool, int]:
    """Returns whether some difference is one site's, the same after the information at both points
    has removed its leading term, and the number of reads."""
    total, point, plain, refined = sum(sites[1:], sites[0]), 1.5, False, False
    for reads in range(1, 20):
        pooled = taylor(total, point, degree)
        step = -pooled.coef[0] / pooled.coef[1]
        for _ in range(8 if abs(step) < 0.7 else 0):
            step -= pooled(step) / pooled.deriv()(step)
        step = np.clip(step, -1, 1)
        errors = [site(point + step) - taylor(site, point, degree)(step) for site in sites]
        if abs(sum(errors)) < 1e-7 * abs(pooled.coef[1]):
            return plain, refined, reads
        noise = AIM_NOISE * abs(pooled.coef[1]) ** 0.5 if is_coarse else FINE_NOISE
        plain |= is_one_sites(errors, noise)
        slopes = [
            site.deriv()(point + step) - taylor(site, point, degree).deriv()(step) for site in sites
        ]
        refined |= is_one_sites([e - s * step / degree for e, s in zip(errors, slopes)], noise)
        point += step
    raise RuntimeError("the fit did not converge")


def main() -> None:
    random = np.random.default_rng(1)
    status = [random.random(size) < 0.01 for size in SIZES]
    variants = []
    while len(variants) < VARIANTS:
        sites = []
        for is_case in status:
            carries = (random.random(len(is_case)) < 0.01 + 0.2 * is_case) * 1
            counts = np.bincount(carries, is_case, 2), np.bincount(carries, minlength=2)
            sites.append(Chebyshev.interpolate(lambda at: profile_score(*counts, at), 40, [-1, 6]))
        total = sum(sites[1:], sites[0])
        if total(0.5) > 0 > total(4.5):
            variants.append(sites)
    for degree, is_coarse in [(4, False), (2, False), (4, True)]:
        plain, refined, reads = np.mean([rounds(it, degree, is_coarse) for it in variants], axis=0)
        print(
            f"degree {degree}, {'coarse until the last' if is_coarse else 'fine'}:",
            f"{plain:.0%} of rows, {refined:.0%} with both informations, {reads:.1f} reads",
        )


if __name__ == "__main__":
    main()
