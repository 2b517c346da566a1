"""Simulates the rows that would be lost if the people by whom two scans differ had to pass the
rules for carrying sites and for founder variants.

    python bench/difference_carriers.py

Frequencies are log-uniform from 0.1% to 50%. Where the differing people are of other ancestries,
their frequencies drift at each site by Balding and Nichols's model.
"""

import numpy as np

VARIANTS, DRIFT = 200_000, 0.1


def lost_shares(sites: int, people: int, differing: int, has_drift: bool) -> list[float]:
    """The shares of published rows with too few carrying sites, and with a dominant site."""
    random, parts = np.random.default_rng(1), np.linspace(1, 4, sites)
    parts /= parts.sum()
    frequency = np.exp(random.uniform(np.log(0.001), np.log(0.5), (VARIANTS, 1)))
    analysed = random.binomial((2 * (people - differing) * parts).astype(int), frequency)
    if has_drift:
        scale = 1 / DRIFT - 1
        frequency = random.beta(frequency * scale, (1 - frequency) * scale, (VARIANTS, sites))
    alleles = random.binomial(2 * (differing * parts).round().astype(int), frequency)
    alleles = alleles[(analysed >= 7).sum(1) >= 3]
    has_few_sites = np.isin((alleles > 0).sum(1), (1, 2))
    return [has_few_sites.mean(), (alleles.max(1) > 0.9 * alleles.sum(1)).mean()]


def main() -> None:
    print("sites\tpeople\tdiffering\tdrift\tfew sites\tdominated")
    for sites, people in (14, 620_000), (6, 30_000):
        cases = [(people // 2, False), (people // 5, True), (1000, False), (100, False)]
        for differing, has_drift in cases:
            shares = (f"{it:.1%}" for it in lost_shares(sites, people, differing, has_drift))
            print(sites, people, differing, has_drift, *shares, sep="\t")


if __name__ == "__main__":
    main()
