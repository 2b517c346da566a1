"""Measures how other sites' imputation noise hides a founder variant from the rule against it.

    ./test.sh --setup
    .venv/bin/python bench/founder_variants.py [DATA]

The rule weighs a site by its minor alleles, but its part in a row is its share of the dosages'
variation within sites. The square root of that share is the correlation between the row and the
site's own result. Noise adds many alleles and little variation.

Without DATA this simulates a site of 30,000 among 620,000 people, of whom 50 others are carriers.
With a folder from `cofit synth`, it counts that consortium's variants.
"""

import sys
from collections import Counter
from pathlib import Path

import numpy as np

sys.path.insert(1, str(Path(__file__).resolve().parents[1] / "tests"))

from oracle import Data  # noqa: E402
from oracle.rows import is_founder_variant, passes_carrier_filter  # noqa: E402

Dosages = dict[str, np.ndarray]
FREQUENCIES = [0.01, 0.03, 0.1, 0.3]
NOISE_MEANS = [0, 1e-5, 1e-4, 3e-4, 1e-3, 3e-3, 1e-2]


def judge(dosages: Dosages) -> tuple[str, float]:
    """Returns what becomes of a variant, and the largest site's share of its variation."""
    everybody = {site: np.ones(len(values), bool) for site, values in dosages.items()}
    if not passes_carrier_filter(dosages, everybody, 20):
        return "too few carriers", np.nan
    called = [values[~np.isnan(values)] for values in dosages.values()]
    squares = [len(values) * values.var() for values in called if len(values)]
    verdict = "withheld" if is_founder_variant(dosages, everybody) else "published"
    return verdict, max(squares) / sum(squares)


def simulate() -> None:
    random = np.random.default_rng(1)
    print("The correlation of a published row, by the non-carriers' mean dosage")
    print("frequency", *NOISE_MEANS, sep="\t")
    for frequency in FREQUENCIES:
        calls = np.r_[random.binomial(2, frequency, 30_000), np.arange(590_000) % 11_800 == 0]
        cells = []
        for mean in NOISE_MEANS:
            noisy = np.where(calls > 0, calls, random.exponential(mean, len(calls)))
            verdict, share = judge(
                dict(zip("abc", np.split(noisy, [30_000, 325_000]), strict=True))
            )
            cells.append(f"{np.sqrt(share):.3f}" if verdict == "published" else "-")
        print(frequency, *cells, sep="\t")


def count(data: Data) -> None:
    judged = (judge(data.dosages(variant)) for variant in data.listed)
    counts = Counter((verdict, share > 0.9) for verdict, share in judged)
    for (verdict, is_dominated), number in sorted(counts.items()):
        print(number, verdict + ", with over 90% of the variation at one site" * int(is_dominated))


if __name__ == "__main__":
    count(Data(sys.argv[1])) if sys.argv[1:] else simulate()
