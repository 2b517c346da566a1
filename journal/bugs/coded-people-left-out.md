# A code for missing values can leave out people who are not separated

**Status.** Fixed. A code fails the scan until the site [declares it](../phenotype-dictionary.md), and a true value of that size falls under [the rule for vast values](#the-rule-for-vast-values).

**Found by.** The generated cohorts of the fix for [codes in site covariates](site-code-wrong-people.md), which an outside test of this release's fixes led to.

**How it showed.** Four of 3,701 hostile cohorts lost people who had a code such as 9999999, while other covariates separated
other people. The code was in a shared covariate in three of them, and in a site covariate in the fourth. In one, `N` was 706 instead of 717. We did not compare their `BETA`. Another 24 failed as "cannot be fitted accurately" although a fit exists,
and these were not traced. The outside test saw eight such failures in 1,060 cohorts, and the three that it looked at had two coded covariates.

**Cause.** The direction that the search finds keeps a trace of the coded covariate, such as a coefficient of 1e-7. That moves the coded people by more
than 1/2, so they are left out. It moves others against their status, but by so little that the search takes it for rounding error.
In the fourth cohort this happened in a site's search of its own columns, before any total was formed.

**Fix.** The pooled search, a site's own search and a site's recomputation of a direction now first go without all covariates that have extreme values.
If that separates nobody, they take those covariates away one after the other, and keep only the ones that are needed. Whatever separates people without
a covariate also does so with it, and the next fit looks for anybody else. A code is now also noticed where most people have it.

**What that left.** Each of the two cohorts that still lost people, of about 11,000, had a site with one case and codes of eight or nine digits.
In one, the site's own search took a near separation for a real one. The code was over 1e11 times the others' spread, and moves below 1e-12 of the largest count as none.
In the other, the direction without the codes had an error of 1.4e-8, where 1e-8 is allowed, so the site used the one with them.
A code that makes a covariate count as collinear [now fails the scan](shared-code-drops-covariates.md).
The failures that we traced come after the search has proved a maximum, when the fit cannot be confirmed. Declare the code in `recode.txt`.

**Cost.** A fit that does not prove itself takes one more round, which reveals how many sites have extreme values in each shared covariate. If any has, it takes
one more search, or up to one more for each such covariate beyond that. People may be left out in more stages, each of which is checked and may be held.
The protocol's version is 7. An unfinished scan [must be submitted again](earlier-plan-keeps-wrong-people.md).

**Test.** `test_a_trace_of_a_coded_covariate_separates_nobody` in `tests/e2e/test_separation.py`. The null fit alone was compared with exact arithmetic on 5,600
cohorts that were drawn after the last change, 700 of them without codes. Those with the wrong people fell from 61 to 3, of which two had a dropped covariate,
and failures fell from 230 to 116. None that had been right changed.

## The rule for vast values

A value is vast if it widens its covariate's range 1e9 times over that of the closest half of the values. Beside one, no search leaves
anybody out. A site skips the search of its own columns, and the pooled fit either proves a maximum or fails and names the covariate.
Levels without cases are still left out, since counting them is exact.

We multiplied the codes of about 5,000 generated cohorts by up to 1e5, and compared `N` with exact arithmetic.

| largest value over the others' SD | right before | `N` too small before | right now | `N` too small now |
|---|---|---|---|---|
| under 1e9 | 2,497 | 0 | 2,497 | 0 |
| 1e9 to 1e10 | 654 | 0 | 314 | 0 |
| 1e10 to 1e12 | 937 | 3 | 79 | 0 |
| more | 219 | 355 | 21 | 0 |

The others fail with a cause. So the bug was no rarity: from 1e13 on it struck most cohorts, because the search ignores moves below 1e-12 of the largest.

| option | why not |
|---|---|
| a limit of 1e10 | It keeps 340 more of these fits, but the first wrong cohort lies just above it, and one of the two earlier ones may lie below. |
| refuse every vast value | Linear scans and fits that prove a maximum are right, and would be lost. |
| search in exact arithmetic | The sites would have to run a linear programme over masked sums, for data that no real covariate has. |

The test is `test_nobody_is_left_out_for_a_vast_value`, in which the earlier code analysed 632 of 650 people. Two cohorts of older tests have
a ratio of several 1e9 and were fitted rightly. They now fail with the cause.
