# A site that its own covariates nearly separate lost estimates, and could get wrong ones

**Status.** Fixed.

**Found by.** `bench/fresh_rows --seed 8684253 --only 14`, at `60b49111`. The wrong rows were found while we fixed that.

**How it showed.** 150 of one logistic scan's rows were `NO_CONVERGENCE`, although the pooled fit has an ordinary estimate.
One site had 119 people, four cases and three site covariates. With the six orders of those covariates,
`cb68241b` lost 0, 11, 11, 0, 5 and 0 of the first 120 or so variants, and `60b49111` lost 9, 0, 6, 0, 23 and 0.

We then drew cohorts in which a numeric site covariate marks three people, whose log odds another covariate takes to between 5 and 150.
Of 11,520 rows, 128 had no estimate, and 4 were `OK` but off by up to 0.06.

**Cause.** One of the site's own columns should be zero for all but those people, but has rounding errors of 1e-16 for everybody else. If the few have a weight below that,
those errors decide the column's score, and its step moves their log odds by up to 1e14. Halving that step also halted every other coefficient.

Below a weight of 1e-26 the column was dropped as rounding error. A variant that flattens the steep covariate brings those people back, and the model then lacked a column. That gave the wrong rows.

**Fix.** There are three parts, each measured on top of those before it.

| | rows | no estimate | wrong | scans without a null fit |
|---|---|---|---|---|
| before | 11,520 | 128 | 4 | 0 |
| Values of a weak column that are only rounding error are set to zero, and the column is kept | 68,928 | 86 | 0 | 4 |
| People with a weight under 1e-10 do not move the others' values, which would hide those zeros | 69,120 | 21 | 0 | 0 |
| The site covariates' information is raised by 2e-13 of itself, since two such columns can become singular | 69,120 | 0 | 0 | 0 |

The worst error was 8.5e-8. With log odds of up to 10,000, none of 23,040 rows was wrong, and 2 had no estimate.

We first meant to hold a direction still if its information is within rounding of zero, and did not build that. A gateway has only a column's unweighted length to judge by,
which one person with a code such as 9999999 makes huge although the column is well determined. It would also have left the wrong rows.

**Cost.** A site without a weak column builds the same design, and each Newton-Raphson round takes one more multiplication for each site covariate.
The search for separation uses the same columns. On 250 fresh cohorts with codes, each scan ended as before, with as many people.

**Firth's fit.** Its objective has a maximum on either side of such people, and the null fit is on the ridge between them. One of 1,152 variants' rows, most of which were not by Firth's fit,
was at the other maximum than a climb in steps of 0.02 reached, with a `BETA` that differed by 0.04. That climb ended at the published row, to 2e-10, once its start was moved by 0.1 in those people's log odds.
We suspect that the null fit does not place them that exactly, and have not checked it.

The Rust oracle cannot say which maximum is right, since it starts at the published `BETA`. So we fitted each scan of `far levels`, seeds 1 to 29, twice with `--firth fallback`:
with its site covariates as drawn, and with plain ones of the same span. Of 16,704 variants, most of them not by Firth's fit, 22 in 14 of the 696 scans got two different estimates.
Their `BETA`s differed by a median of 0.0006, and by up to 0.06. At least one of each pair is wrong, whatever the reference.

If the few have a total weight of W, the climb leaves the ridge at a rate of about 1 / W, so a change of about W in their log odds chooses its side.
The null fit's pooled Σ w leverage², its kurtosis, is then about 1 / W too. We sorted the pairs of Firth's fits by it, as far as a run of 70 s got through those scans:

| kurtosis | agree | differ in `BETA` or `CHISQ` | no estimate |
|---|---|---|---|
| under 1e6 | 101 | 0 | 0 |
| 1e6 to 1e11 | 42 | 13, the first at 8e7 | 0 |
| over 1e11 | 0 | 0 | 318 |

So the climb is no longer started above a kurtosis of 1e6, and the row is `NO_CONVERGENCE`. That needs no new total, and changes no scan below the limit.
Seeds 1 to 29 now give 164 pairs that agree, none that differ, and 628 without an estimate. The fresh seeds 30 to 179 give 712, none and 2,517, and one pair with a single estimate.

The rule also takes the estimates of the 42 pairs that agreed. It cannot tell a ridge from one person with an extreme covariate, whose climb may have a single end.
We did not try to place the start more exactly, and did not find out whether the null fit's error or the first steps' chose the side.

**Shared columns** at first got no such care. With the marks as shared covariates, none of 10,320 rows was wrong, but 142 had no estimate, and 25 of 240 scans had no null fit.
Their rounding errors do no harm at the maximum, so only the way there was changed. Each step is measured on top of those before it.

| | rows | no estimate | scans without a null fit |
|---|---|---|---|
| before | 22,368 | 452 | 14 |
| The null fit skips its unchecked last step if that could be long, and a variant's steps keep to a trust region | 13,824 | 174 | 0 |
| Each shared column gets a trace of information from everybody, and the region grows threefold in place of fourfold | 13,824 | 2 | 0 |
| A step must gain something (Armijo's rule), since some swung between two equally likely points | 46,080 | 0 | 0 |

No row was wrong, and the worst error was 1.1e-7. Another 69,120 rows of fresh seeds were all right too.

With the marks as site covariates, 10 of 69,120 fresh rows then had no estimate, although they had one before [fits had to settle](extreme-value-hides-maximum.md).
So a climb now counts as stalled after 400 rounds without a gain, in place of 100, and all of them have their estimate again.

**Test.** `a_shared_covariate_that_marks_only_weightless_people_is_fitted` and `a_site_covariate_that_marks_only_weightless_people_is_fitted` in `crates/kernels/tests/exactness`, `firths_fit_does_not_depend_on_how_site_covariates_are_written` and the kind `far levels` there.
