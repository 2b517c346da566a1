"""The values that a pooled fit gives to missing dosages."""

import numpy as np
from numpy.typing import ArrayLike


def filled(dosages: ArrayLike, sites: ArrayLike | None = None, no_call: float = 0) -> np.ndarray:
    """Replaces each missing dosage by the mean of the others.

    A fit with site intercepts passes each person's site. The mean is then that site's, or `no_call`.
    """
    dosages = np.array(dosages)
    sites = np.zeros(len(dosages)) if sites is None else np.asarray(sites)
    is_missing = np.isnan(dosages)
    for site in np.unique(sites[is_missing]):
        called = dosages[(sites == site) & ~is_missing]
        dosages[(sites == site) & is_missing] = called.mean() if len(called) else no_call
    return dosages
