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
| 1 - R² down to 1e-9, 40 covariates, units from 1e-12 to 1e12 | 33 | 3,960 | 7.1e-7 | 18 (see the end) |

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

## What remains

- About 1 in 600 Firth rows of these hostile cohorts still differs from the oracle, by up to 1.1 in
  BETA. All five had |BETA| above 5. We take them for other maxima, but did not check each.
- Some absolute errors pass 1e-6 and the row is still `OK`. The ones we looked at were of two kinds: a
  nearly collinear variant beside covariates whose 1 - R² is near 1e-9 (2e-6 to 6e-6, at an SE of about
  2,000), and least-squares estimates of 900,000 and more (a relative error of about 1e-11). Both are near what float64
  can do, and we did not establish whether cofit or the oracle is the further off.
- Under the default rules, a variant that the large sites lack is `WITHHELD` when few of its remaining
  people are missing from the scan. We saw it in one cohort, for 1 of 150 variants, and 3 on a single group.
