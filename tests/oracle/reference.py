"""The pooled fits by statsmodels, and by R's brglm2 where Firth's penalty is needed."""

import subprocess
import tempfile
import warnings
from pathlib import Path

import numpy as np
from statsmodels.discrete.discrete_model import Logit
from statsmodels.regression.linear_model import OLS

from .design import ML_BOUND, Fit


def fit_all(design, genotypes):
    """A `Fit` for each genotype, or None where there is none."""
    centred = [g - g.mean() for g in genotypes]
    if not design.logistic:
        return [_least_squares(design, g) for g in centred]
    start = _null_fit(design)
    fits = [_maximum_likelihood(design, g, start) for g in centred]
    penalised = iter(_firth(design, [g for g, fit in zip(centred, fits) if not fit], start))
    return [fit or next(penalised) for fit in fits]


def firth_all(design, genotypes):
    """Firth's fit of each genotype, whether or not it has a maximum likelihood."""
    return _firth(design, [g - g.mean() for g in genotypes], _null_fit(design))


def _null_fit(design):
    return np.append(_newton(design, design.x.T, None).params, 0)


def _least_squares(design, g):
    result = OLS(design.y, np.vstack([design.x, g]).T).fit(method="qr")
    return Fit("OLS", result.params[-1], result.bse[-1])


def _newton(design, x, start):
    with warnings.catch_warnings():
        warnings.simplefilter("ignore")  # Separation is expected, and judged by the result.
        model = Logit(design.y, x, offset=design.offset)
        return model.fit(start, method="newton", tol=1e-10, maxiter=60, disp=False)


def _maximum_likelihood(design, g, start):
    # Undamped Newton can overshoot from the null fit when cases are rare, yet succeed from zero.
    for initial in (start, np.zeros_like(start)):
        try:
            result = _newton(design, np.vstack([design.x, g]).T, initial)
        except np.linalg.LinAlgError:
            continue
        if result.mle_retvals["converged"] and result.normalized_cov_params is not None:
            with np.errstate(invalid="ignore"):
                beta, se = result.params[-1], result.bse[-1]
            if abs(beta) <= ML_BOUND and se <= ML_BOUND:
                return Fit("ML", beta, se)
    return None


def _firth(design, genotypes, start):
    if not genotypes:
        return []
    with tempfile.TemporaryDirectory() as folder:
        given, found = Path(folder, "given"), Path(folder, "found")
        sizes = [len(design.y), len(design.x), len(genotypes)]
        np.concatenate([sizes, start, design.y, design.offset, *design.x, *genotypes]).tofile(given)
        subprocess.run(["Rscript", Path(__file__).with_name("firth.R"), given, found], check=True)
        pairs = np.fromfile(found).reshape(-1, 2)
    return [None if np.isnan(beta) else Fit("FIRTH", beta, se) for beta, se in pairs]
