# What a worker reads after the first read

Second reads, Newton-Raphson rounds and projections took most of the largest site's time on `diverse`, and on [the harder week](week-benchmark.md#a-harder-week).

## A loss that does not cancel

[The slack for `LOG10P`](bugs/float32-loss-had-no-slack.md) was in proportion to Σ |p δ|, because the loss was a difference of two sums of that size. Many reads failed in float32, and ran again in float64.
With x = p (e^δ − 1), a person's loss is (ln(1 + x) − x) + p (e^δ − 1 − δ). The kernel now takes the first part for each run of eight people in float64, and the second from the exponential's own polynomial. Nothing of first order is left, and it takes no more operations.

A first version still subtracted δ from the rounded e^δ − 1, and allowed 2.5e-7 Σ |p δ| for that. It served rare traits, but a fifth of common traits' reads of everybody on `hard` still ran twice.

The data that showed the bug were not kept, so a test now draws such data: 620,000 people, no covariate, and up to 90% of the calls missing. The worst error of its 1,536 rows was 9.7e-6 × (1 + `LOG10P`), against a limit of 1e-4.

**The attack.** A reviewer repeated the kernel's arithmetic in numpy, on four million cases. An allowance of 1.5e-6 of the terms held, except where all eight people of a run had a p over 0.47 and a δ of −2 to −5.
Their product is then near 0.005, and its logarithm magnifies the rounding to 1.64 times that allowance. No row could be wrong by so little, but the allowance is now 3e-6.

## Only the analysed people

A visit took every sample of the store, with a weight of zero for those whom the scan leaves out. A scan that lacks an eighth of them or more now has a list of the others.
A visit to everybody picks their codes out of the decoded block, eight at a time, by a shuffle from a table. A visit to carriers filters its list first.

## Rare variants with residues

On `diverse` no dosage is a whole number, so a rare variant has no short list of carriers, and every later read visited everybody. Two kinds of them were in float64, at three to six times the cost of float32.

- **A second read with a large `BETA` or `SE`** now takes only the people with more than a residue in float64. The others are read in float32, by the same kernel, and the allowance for that goes into the row's slack. It needs no series, so it has no radius.
  It served 787 of 806 such reads.
- **Newton-Raphson measured the residues' part 3.3 times a row,** and two thirds of those measurements only guided the fit towards its maximum. They are now estimates in float32, without the information on the covariates. What is published still follows from a measurement in float64.

**Two tests failed on the way.** The first estimate forgot a missing call whose fill was itself as small as a residue.
And once the lanes held no zeros, a second read's score was off by 3.1e-7 of its terms, against an allowance of 3e-7. Without covariates every non-carrier adds the same tiny term to a lane that holds a carrier, and all those additions round the same way.
A scan of everybody could have met that before, but the tests' scans all lacked some people. The score and the information are now compensated sums, for 1.5 operations in 100.
