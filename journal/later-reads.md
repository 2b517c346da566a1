# What a worker reads after the first read

Second reads, Newton-Raphson rounds and projections took most of the largest site's time on `diverse`, and on [the harder week](week-benchmark.md#a-harder-week).

## A loss that does not cancel

[The slack for `LOG10P`](bugs/float32-loss-had-no-slack.md) was in proportion to Σ |p δ|, because the loss was a difference of two sums of that size. Many reads failed in float32, and ran again in float64.
With x = p (e^δ − 1), a person's loss is (ln(1 + x) − x) + p (e^δ − 1 − δ). The kernel now takes the first part for each run of eight people in float64, and the second from the exponential's own polynomial. Nothing of first order is left, and it takes no more operations.

A first version still subtracted δ from the rounded e^δ − 1, and allowed 2.5e-7 Σ |p δ| for that. It served rare traits, but a fifth of common traits' reads of everybody on `hard` still ran twice.

The data that showed the bug were not kept, so a test now draws such data: 620,000 people, no covariate, and up to 90% of the calls missing. The worst error of its 1,536 rows was 9.7e-6 × (1 + `LOG10P`), against a limit of 1e-4.
