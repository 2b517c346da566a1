"""Two-sided -log10 p, also where p itself underflows."""

import numpy as np
from scipy import special


def normal(z):
    return -(np.log(2) + special.log_ndtr(-abs(z))) / np.log(10)


def student(t, df):
    p = 2 * special.stdtr(df, -abs(t))
    if p > 1e-250:
        return -np.log10(p)
    # p = I_x(a, 1/2), by the hypergeometric series (DLMF 8.17.8). Its terms fall faster than x^k.
    a, log_x = df / 2, -np.log1p(t * t / df)
    k = np.arange(int(50 / -log_x) + 1)
    series = 1 + np.cumprod(np.exp(log_x) * (a + 0.5 + k) / (a + 1 + k)).sum()
    front = a * log_x - 0.5 * np.log1p(df / (t * t)) - np.log(a) - special.betaln(a, 0.5)
    return -(front + np.log(series)) / np.log(10)
