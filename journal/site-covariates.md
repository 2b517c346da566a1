# Covariates with a coefficient at each site

**The problem.** Cohorts arrive with principal components (PCs) that each computed alone. In a test with three
ancestries at four sites of 400 people, a trait without any genetic effect had a mean chi-square of 27.5 with those PCs
as shared covariates. With a coefficient for each site it is 0.99.

## The design

A site already eliminated its own intercept by a Schur complement. That became a block of columns, and one type,
`Elimination`, now serves Newton-Raphson rounds, Firth's hat values, least squares and the null fit.

The site makes its columns orthonormal under the null weights, and regresses them out of the shared ones. The pooled
information at the null fit is then still the identity. So the profile rounds and their bound needed only inner products
in place of products, and the kernels did not change at all.

In the null fit, levels are kept as one number for each person, so hundreds of them cost little. Workers get dense
columns. Sparse kernels for levels would be cheaper, and were not built.

## What it costs

`bench/site_covariates.py` at 300,000 people, 14 sites and 3,000 variants, with age and sex shared and ten PCs, on a
busy machine, once:

| trait | workers' CPU, shared PCs | own PCs | gateways' CPU, shared | own | bytes up a row, shared | own |
|---|---|---|---|---|---|---|
| 10% cases | 3.0 s | 3.7 s | 3.1 s | 4.4 s | 297 | 164 |
| quantitative | 1.0 s | 1.1 s | 1.0 s | 1.1 s | 152 | 70 |
| 0.2% cases | 13.3 s | 72.2 s | 5.3 s | 15.4 s | 1,904 | 1,547 |

**The rare trait costs five times as much.** Our first guess was the error bound, since the longest row and the kurtosis
come from the smallest site. That was wrong: in a cohort with about 430 cases, 100 variants took 248 expansions instead
of 179, and two fell back to Newton-Raphson. The cost is in Firth's fits, which took about 91 rounds instead of 42. The
penalty moves a small site's own coefficients a long way, and they converge only linearly, because L-BFGS sees only the
shared ones. That shift also exceeds the radius of the non-carriers' series, so sites read everybody. The shift hardly
depends on the variant. Expanding the series about the penalised null fit should therefore remove most of this cost. It
has not been tried.

## Separation

Rules for levels alone would miss a tiny site that its PCs separate. Release 0.2.0 watched how the logistic fit's steps
behaved, and [often missed separation](bugs/separation-missed.md). The sites now solve the linear programme, and check a certificate.

- **A maximum exists** if a Newton-Raphson step changes nobody's log odds by 1, because the normal equations then give
  positive multipliers for Stiemke's theorem. The decrement times the length of the whitened columns bounds those changes.
  So an ordinary fit proves itself, in the rounds that it took before.
- **Otherwise the sites search,** with Newton-Raphson steps on the loss |η| - log(1 + |η|) - sη, where s is 1 for a case and -1 for a
  control. Its weights fall as 1/η², so all separated people double their distance together, and none is lost in rounding. Each
  step is tested for being a certificate of either kind. Plain steps swung from side to side in 39 of 600 cohorts, and primal-dual weights cured that.
- A loss with a weight of 1 on the wrong side would be simpler, but its totals would show the cases' cross products.
- A site runs the same search alone on its own columns, before the disclosure checks.
- A search that rounding leaves undecided is [repeated in other ways](bugs/fit-called-inaccurate.md).

A site must find the same people after losing its disk, and the plan may not list them. So the plan holds the direction's shared
coefficients, and the site recomputes its own part. The sites check that recomputed direction, and not the search's.

**A fault that another seed found.** The site refitted its own columns from a cold start. One large shared value, once
regressed on those columns, had moved everybody's log odds so far that the fit failed. The site then left out
22 people who were not separated. With an outlier and no separation, it gave `NO_CONVERGENCE`. The fit now starts with the
shared part halved until it is small, and doubles it back. Forty seeds pass.

## The longest row

The error bound needs the longest row of covariates. It came from a sum of 24th powers, which is nearly the most extreme
person's own value. The sites now count how many of them have a row beyond each power of two, and round their sums of
squared leverages up to three bits.

## The shared-covariate test

A site's vote compares what its own columns leave with the column's sum of squares about the site's mean. With the raw sum
of squares, a column with a large origin would get no votes, although the pooled fit keeps it. The limit on eigenvalues is
tested by a Cholesky factorisation of 0.99 I less the site's share, whose failing row also names the column.
