# A review of the numbers, from outside

The fits had been tested on cohorts made by the people who wrote them. This review drove the binary
through its commands only, on new generators, and held every column of every row against
`tests/oracle`. The machine was busy throughout. The generators were throwaway scripts; what they
found is kept in `tests/e2e/test_outliers.py` and `crates/disclosure/tests/admission/work.rs`.

## What was tried

Rows are those of the last run of each kind. "Worst" is over the scans in which no row differed.

| cohorts | scans | rows | worst | rows that differ |
|---|---|---|---|---|
| ordinary: default rules, 3-14 uneven sites, 3,000-30,000 people, missing traits, covariates and calls, absent variants, `--sites` | 61 | 9,150 | 6.4e-8 | 0 |
| 60,000 people, six scans at once, 0.1-30% cases, a site with none, traits in units of 1e4 and 1e-9, -log10 p up to 4,648 | 6 | 1,560 | 7.4e-8 | 0 |
| the Human Liver Cohort, in six formats | 2 | 5,030 | 5.1e-8 | 0 |
| Cauchy, log-normal and 9999-coded covariates, each `COFIT_SIMD` | 60 | 7,200 | 5.3e-8 | 2, of 1,548 Firth rows |
| variants that all but decide the trait, 300-4,000 people | 30 | 6,000 | 8.4e-8 | 3, of 1,577 Firth rows |
| 1 - R² down to 1e-9, 40 covariates, units from 1e-12 to 1e12 | 33 | 3,960 | 7.1e-7 | 18 (see below) |

Also tried, with nothing found: 22 dialects of genotype file (plain gzip, DS in some records only,
3- to 32-bit and phased BGEN, unsorted variants, `chr1` and `01`, a file per chromosome), odd site
names, about 50 well- and ill-formed commands, and 21 scans built to be dangerous beside an earlier
one, with and without site intercepts. The dangerous ones were refused, except for a change in ten
people's values, whose leverage is well below the threshold, and site markers that site intercepts absorb.

No light round, error bound or fixed-point range gave a wrong row. All three faults in the numbers were in
Firth's climb.

## Found and mended

**A step could throw an outlier to another maximum.** Steps were bounded in BETA only. The penalty
pulls hard on a person with a far-out covariate, their log odds overshot, and the genotype's gain hid
the loss from the line search. On the two rows that we refitted, brglm2 agreed with the oracle. 56 of
1,548 Firth rows were at another maximum, by up to 14 in BETA. Now the covariates move nobody's log
odds by more than 1 in a step, judged by the null fit's longest row, so nothing new is opened. The
first version of this divided by -0.0 when there were no covariates, and no Firth fit converged.

**The climb turned scores into steps with another matrix than other programs do.** `firth.md` blamed the
remaining mismatches on the stride. But Fisher scoring reached the oracle's maximum on 11 of 11 such
rows with strides of 0.2, and on 10 with strides of 5. We copied our climb into numpy, and tried changes on 14 rows
that the binary got wrong:

| the copy | rows at the oracle's maximum |
|---|---|
| as it was, with weights w (1 + h) and BFGS | 1 |
| strides of a tenth of BETA, not half | 1 |
| no BFGS, at up to 4 times the rounds | 9 |
| Fisher's matrix while steps are above half a standard error | 13 |

We took the last. Each site swaps in its information from the round before, so the messages are as they were.

**The nudge could outweigh the step.** It was 1e-4 of a standard error. When all of a variant's
carriers have next to no weight at the null fit, the SE there is 10,000 or more, and the nudge turned
a step of -1 into one of +0.4. The climb went nowhere for 6,000 rounds and ended in `NO_CONVERGENCE`. It is now
relative to the step that is taken.

On a 0.2% trait of `cofit synth` (40,000 people, 132 Firth rows), the three changes, with whatever else
landed in between, moved the bytes sent by 0.1%.

**A scan on some groups was refused for a difference that it does not have.** Rule 1 counted only the new
scan's sites. With 2% of a trait missing, a rerun on one group differed from "everyone" by under 100
people there, though by thousands in the groups left out. Each admitted scan now records the groups
in which it has `min_difference` people. Against a scan with such a group outside the new one, rule
1 takes the looser limit of the other narrower sums. Of the three such refusals that we saw, two are gone; the rule about a whole and its
parts now refuses the third. We left rule 2 strict: loosening it too would be safe only
if no column of the earlier scan vanishes in the group left out, which is not recorded.

## Who was off in the extreme rows

The 18 rows were of two kinds: a nearly collinear variant beside nearly collinear covariates, and
least-squares estimates of 900,000 and more. Their generator was gone, so we made new cohorts of both
kinds, of 300 to 30,000 people, and held cofit and the oracle against Gram-Schmidt fits in 80-bit floats.
We had guessed that both were at float64's limit. In two cases only cofit was off:

| worst error in one scan | cofit before | cofit now | oracle |
|---|---|---|---|
| trait's SD 1e6, ordinary covariates | 7.0e-11 | 2.4e-10 | 4.0e-11 |
| variant and covariates both at 1 - R² near 1e-9, trait's SD 1 | 1.5e-5 | 5.6e-9 | 9.1e-9 |
| age to the powers 1 to 8, trait's SD 1e6 | 9.4e-6, 15 rows wrong | 7.4e-7 | 8.3e-7 |
| variant at 1 - R² near 1e-9, trait's SD 1e4 | 6.4e-5 | no estimate | 1.5e-4 |
| trait's SD 1e12 | 2.7e-5 | no estimate | 4.5e-5 |

- **The columns were made by multiplying with an inverse.** The rounding of one nearly collinear covariate
  then moved the later columns out of the covariates' span. They are now made by substitution.
- **The trait's residual was taken on columns that differed in their last bits** from those that the
  variants meet. It is now taken on the same ones.
- **Such columns are only nearly orthonormal**, which left 2.1e-6 with the powers of age. That error now
  counts towards the second round, on the variant's residual, where it vanishes.
- **Where float64 has too few digits, the row said `OK`.** Least squares now estimates its rounding, from
  BETA, the SE, and how much cancels in the variant's and the trait's residuals. From 1e-6 the row is
  `NO_CONVERGENCE`. We chose a typical error over a bound, which would turn away many right estimates.

On five cohorts, with traits' SDs of 1 to 1e10, the 2,925 `OK` rows are now within 7.3e-7, and 65 rows have no
estimate, as has every row at 1e12. Two more, with powers of age or up to 40 nearly collinear covariates, gave 780 `OK` rows within 7.4e-7.
The estimate can miss at the edge: on the test's cohort, the powers of age and an SD of 1e6 left an `OK` row off by
1.05e-6. The term for cancellation was doubled for that, after the figures above were taken, and the case is in the test. It can also turn away a row that would have been just right.
The logistic rows were within 2.4e-7, at SEs up to 6,800, so they got no such rule; where the 80-bit climb did
not converge, they were held against the oracle. `tests/e2e/test_rounding.py` keeps the cases.

## The Firth rows that differ

On 16 new cohorts, with variants that all but decide the trait, 12 of 7,407 Firth rows differ from the
oracle, by up to 0.21. All have BETA above 5 and a heavy-tailed or miscoded covariate. The five earlier rows
could not be made again. At all 12, a climb in numpy confirms cofit's BETA and SE to 1e-6, at a point with a
negative definite Hessian: they are true maxima, though at 11 the oracle's is the higher.

| from the null fit | reaches cofit's | the oracle's | neither |
|---|---|---|---|
| Fisher scoring, a tenth of each step | 10 | 2 | 0 |
| Fisher scoring, half of each step | 5 | 7 | 0 |
| Fisher scoring, whole steps | 5 | 0 | 7 |
| brglm2, damped as in `tests/oracle/firth.R` | 7 | 1 | 4 |

So the maximum depends on the stride, and cofit agrees with cautious scoring and with brglm2 more often than
the numpy oracle does. We left the climb alone, until a larger run showed rows at which cofit alone was different.

That run had 120 cohorts of 450 to 2,700 people with a heavy-tailed or miscoded covariate, each scanned with
and without site intercepts: 26,206 Firth rows. Those that differed from the numpy oracle were fitted again by
brglm2, and by two monotone climbs in short steps. We did not look at rows on which cofit and the oracle agree.

| the longest step of BETA | differ from the oracle | and from all three others | bytes sent |
|---|---|---|---|
| 1, or half of BETA | 49 | 23 | 886 MB |
| the same, but shorter from a BETA of 3.5 on | 44 | 18 | 893 MB |
| 0.5, or a tenth of BETA | 47 | 3 | 920 MB |

We took the last. Its three rows come from one scan, where brglm2 diverges. They are 0.001 from the careful climb's,
at a second maximum that is the higher one. `test_firth_does_not_stride_over_a_maximum` keeps one of the 23.

## After scans began to share their decoding

New cohorts had 5 to 21 sites of 1 to 225,000 people, most of them one off a multiple of 16, 64 or 512, in
seven kinds of file. On each, 8 to 14 unlike scans ran together under every `COFIT_SIMD`: both families, 0 to 40
covariates, strata, offsets, halved males, sites with nobody. The machine was busy.

- Of 580,000 rows held against the numpy oracle, no estimate was off by 1e-6. Of 440,000 that were also run alone,
  none differed in any digit. `test_models.py` keeps such a mix, and fails if sharing changes a probe's precision.
- Under AddressSanitizer, each decoder read 20,000 records and five damaged forms of each without a fault.
  A planted over-read was caught.
- Some rows of small cohorts were `WITHHELD` that the oracle fits. The gate takes a site's commoner homozygote
  from its analysed people, and the oracle from all its people. With the oracle changed to match, no row differed. We left both.

**Equal terms still rounded one way.** Without covariates, at a 2% trait, a series' BETA was 6.8e-7 off where its
bound said 1.6e-7. We blamed the golden-ratio shares into which residuals are split, but hashed shares left that row
as it was. The cause was that a series added the two parts up again after each tile. A tile's score was then a multiple of
one term, and the running sum rounded it alike 128 times. So it takes sites of tens of thousands: at 20,000 the worst was 1.6e-7.

| 410,000 people, ten scans of 5,000 hard-called variants with at most one covariate, against `--plain` | worst | rows over 1e-7 |
|---|---|---|
| before | 5.4e-7 | 362 |
| the parts kept apart until float64 | 3.3e-7 | 78 |
| and hashed shares | 3.0e-7 | 59 |
| and, with up to three covariates, float64 after 16 tiles | 1.0e-7 | 1 |

We took all three, and did not time them. The last also serves the probes of halved males, which were up to 3.6e-7 off.
`test_shortcuts.py` keeps a cohort that went from 2.3e-7 to 3.0e-8. That test was first written beside the kernels, whose
own oracle stalls at 132,000 people; the rows there were within 2.4e-8 of the closed form.

## What remains

- The two limits above: several maxima, and the rounding estimate that is not a bound.
- Under the default rules, a variant that the large sites lack is `WITHHELD` when few of its remaining
  people are missing from the scan. We saw it in one cohort, for 1 of 150 variants, and 3 on a single group.
