# A review of the shared pass's bounds

This describes release 0.2.0. The first visit has since been [removed, because it leaked](bugs/shared-pass-shows-more.md). Commit `91c75f3` has its
code, and its derivation in `docs/shared-pass.md` and `docs/byte-kernel.md`.

The shared pass publishes a row once a bound on its error is small enough, so a hole in a bound is a wrong answer.
This review was made by someone who wrote none of that code. It had two parts: deriving each line again on paper, and
comparing hostile scan groups with the pooled fit.

## On paper

The review covers [the first visit](first-visit.md), the packed words, the rounding bound of a
profile round and the sparse kernel. For [the byte kernel](byte-kernel.md) it covers
only the document: that kernel's reported variances were tested, and its code was not read.

| what was derived again | finding |
|---|---|
| The error of the third derivative is Σ *w*′ *f*² (3*h* − *f*). | It is within the bound, because the norms of *k* are taken as those of *h* plus those of *f*. |
| The terms of the fourth and fifth derivatives, and that no derivative of *w* up to the fourth exceeds *w*. | They hold. |
| Each site takes a maximum over β, SE and *z* before the shares are added. | That can only overstate the total. |
| An error in *z* of 7e-5 max(2.2, *z*/2). | It takes at most 70% of the tolerance for `LOG10P`. |
| The ranges of the score, with (*y* − *p*)² ≤ 0.41 × loss, and of the series, from the total of the sizes. | They bound the sum of the sites' absolute values, so no total overflows. |
| Whatever multiplies a shared covariate is the same at every site. | It is. A shared covariate on which one site's scans disagree is dropped at all sites. |
| A site's elimination of its own columns in a profile round. | It is the expansion of half the squared length of *G* − *Bt* − *St*²/2. |
| Widths and units depend on totals alone, and NaN fails each test. | They do. |

**One hole was found, and is closed.** The sum of dosages had 43 bits. That is exact for 16-bit dosages, but leaves an error of about 4e-13
in the mean of others. The mean replaces missing dosages, so β moves by that error times the missing people's residuals, over the information.
On paper that reaches 5e-6 for a trait with a standard deviation of 4,500, a rare variant, and calls that are missing where the trait is high.
No bound counted it. The width now grows with the trait's unit.

**Four things remain allowances.** None was seen to matter.

- The sixth derivative and the slack in *q* are not proved, as the document says.
- The squared noise in *B*·*B* is counted at its expectation. Its tail is covered by a term that uses one site's kernel variance
  where the pooled variance is needed. With 14 equal sites, that covers about three standard deviations and not six.
- A profile round takes a vector's rounding error to be within √*p* + 5 standard deviations. That fails with a chance of up to 4e-6, and not 4e-8.
  The error would also have to point along the vector that it multiplies.
- Sums in float32 have an allowance and no bound. The next section shows that this is where errors hide.

## By experiment

`bench/accuracy.py` runs 16 scans together on each of 13 kinds of cohort. [Another entry](earlier-figures.md#accuracy) lists them and has the latest figures.

Its first run was on `2e2a18c`, before the shared pass, and **it found a wrong answer that release 0.1.0 also gives.** Of 252,480 rows, one variant was off
by 1.1e-6 in two scans. One control had a covariate 105 standard deviations out, so the null fit gave that person's outcome a probability of 1.6e-8.
The variant followed that covariate, and moved the person's log odds by 7. The kernel formed the probability as one minus the residual, which is zero in float32.

Two remedies were considered. Computing the probability from the linear predictor repairs the score, but the gain in likelihood cancels in the same way. So a worker now
takes a point in float64 whenever a person with a residual above 0.9 can have moved by more than 2.5. That choice needs no total, because more precision is always allowed.

The same run gave `NO_CONVERGENCE` for four least-squares rows whose standard errors were above two million. That is the [documented limit](../docs/models.md) of an absolute tolerance.

The first variants that were drawn left the first visit's bound slack, with a worst error of 1.1e-7 in 10,032 rows. Hölder's inequality is nearly an equality for rare hard calls,
so the generator now also draws those, with log odds ratios of 0.02 to 0.08, which is where the bound gives way.

With those, an earlier state of the shared pass was within 1.4e-7 on all but one of 43,520 rows. That row was a near copy of the conditioning variant, with a β of 22,270, and was 4.9e-7 from the oracle.
A fit in extended precision put cofit 2.7e-7 off and the oracle 2.3e-7 off, so both are at the end of float64's digits there.

**The last run, on `0f6c6fb`, found one wrong p-value in 252,480 rows.** To repeat it at that commit, run `bench/accuracy.py --seed 4 --only 11 --simd best`, and see `v118` in the scan `uncommon`.
The row is Firth's fit of a rare variant that only controls carry, in a cohort with outlying covariates. Its penalised null model has a maximum of −1515.22 near the null fit, and random starts find another of −1514.42.
The second is above the full model's −1514.92. The default path publishes a statistic of zero, which is what that maximum would give, while `--full-newton` and the oracle give 0.592.
A lone scan does the same, so the shared pass is not the cause. We suspect the steps of the approximate stage, and have not shown it.

A null model that ends above its alternative is now fitted again without the series, which gives 0.592 for this row;
`test_a_penalised_null_model_with_two_maxima` keeps it. That catches only the maxima that show themselves in this way. Never using the series for
the penalised null model would catch all of them, at a cost for rare traits that we have not measured. [That is now done](bugs/penalised-null-uses-series.md).

After `0f6c6fb`, the first visit's dithers and its choice of site covariates were changed too, which the review does not cover. A run of 100,992 fresh rows
(`--seed 15997917 --share 0.4`) with all three changes found none wrong. Its worst errors were 2.1e-7 in BETA or SE, and 1.8e-5 in LOG10P.
