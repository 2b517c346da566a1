# Keeping the fits within 1e-6 of the pooled ones

The sites can only add things up, so every fit works from normal equations, which square the
condition number. Real covariates (dates near 1e9, a missing-value code of -9999, a dummy trap) and
real variants (almost a function of one site or one covariate) use that up quickly.

## The covariates

`fit_null` centres and scales each column, and then runs Cholesky QR over secure sums.

- One Cholesky pass cannot apply the rule "drop below 1 - R² = 1e-10". After a kept column at 1e-9,
  rounding of 1e-16 comes back as 1e-7 in the next pivot. So a pivot below 1e-4 of its diagonal is not
  judged: the column is replaced by its residual and the sum is taken again. Ordinary covariates need
  one or two passes, and each doubtful one costs another.
- Gram-Schmidt, a column at a time, is as safe but takes two round trips per covariate. Not built.
- A constant such as 0.1 does not equal its own rounded mean, so its variance is not zero. It is
  recognised by having all its deviations on one side.
- Separation was first told from a distant maximum by how fast the Newton decrement falls. That missed many
  cases, and [a certificate](site-covariates.md#separation) has replaced it.

CPU for 620,000 people and 11 covariates, all sites together, one run each on a busy machine: 0.9 to
1.1 s for a logistic trait and 0.15 s for a linear one, plus 0.1 to 0.2 s to build the designs.

## The variants

Every variant is first regressed on the design without weights. That decides `COLLINEAR` and is the
whole of a linear fit. If 1 - R² is below 1e-3, the workers subtract the fitted part person by person
from then on, so no later sum cancels. BETA, SE and Firth's penalty do not change under that.

## Fixed point

Each number has a bound that holds at any coefficients: Cauchy and Schwarz, with the pooled lengths
of the columns (once per scan) and of the genotype (from totals already opened). The number gets all
62 bits below its bound.

- The log likelihood has no such bound. A site whose own loss is already twice the null fit's sends
  that constant and zeros. Any such point is turned down, so nothing that is used was clipped.
- One outlier lengthens a column without adding information, and then 62 bits are not enough. One
  fixed width would have to be either wrong there or twice as large everywhere. Instead each round
  works out from its totals what rounding can have done to the estimate, and a variant for which that
  is too much goes on with two words per number.

## Evidence

`crates/kernels/tests/pooled` compares every row with a fit that uses explicit site dummies and
Gram-Schmidt. Over 16 seeds and 90,548 rows the worst error was 5.7e-8, leaving aside the rows with
several maxima (`firth.md`). Two limits are those of float64, in the comparison as much as in the fit:

| case | error |
|---|---|
| a variant with 1 - R² just above 1e-10, SE 13,906 | 2.0e-7 |
| a trait with a standard deviation of 1e5 around 1e9 | 3.6e-8 |

Checked once from outside: statsmodels on 168 ML rows (BETA to 3e-13, SE to 1.2e-8) and brglm2 on 77
Firth rows (1.1e-9).
