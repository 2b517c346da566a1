# Review of Cox regression

Somebody who wrote none of [it](cox.md) used the ordinary command line on local consortia of synthetic people. The tests are in `tests/known_issues/test_cox.py`.

## Wrong rows

Nine cohorts of 745 people, with sites as small as 25, each had 35 kinds of scan. They covered ties, gaps in entry, tiny risk sets, log hazard ratios up to 6, missing dosages, and nearly separated or extreme covariates.
The reference centred each risk set on its own event, so it subtracted no sums.

A column's information is the difference of two sums, but a pivot was compared only with that difference.

- A site covariate that is constant in every risk set, such as a wave of recruitment, had a pivot of pure rounding error. One `SE` was off by 3e-5, and four rows were `NO_CONVERGENCE`.
- A value of 8e8 in a site's first event drowned the others' information. The covariate was dropped silently, and `BETA`s were off by up to 0.03.

A pivot is now compared with the larger sum. A column that fails is dropped if its score is also rounding error, and otherwise the point has no likelihood.
A first fix ignored the score. It turned scans that had failed from an overflow into wrong rows.
Values of 8e11 and 3e12 still drown the score too, and larger ones are refused. A lower limit on the score would come near the rounding of sound scans.

After the fix, 249 of the 315 scans agreed within 1e-6, and 63 failed with a reason. Three left out a site of cases only, which moved `BETA` by up to 0.05. Those causes are [below](#smaller-faults).

### The rule that ended them

No limit on rounded sums tells a drowned column from an absorbed one. So `cox/resolution.rs` judges the finished null fit:

- It must have information on as many site columns as the raw values vary in, within periods of linked follow-up.
- Whitened by that information, no column's plain sum of squares may exceed 1e9.

Otherwise the scan fails, and names extreme values as a cause. The price is that a site covariate whose coefficient is infinite now fails the scan too.
Of 72 ordinary scans, with sites as small as 25, the rule failed one more than the two that failed without it.
A limit on the raw values' range was rejected: it misses a whole wave of recruitment that is shifted by 1e12.

`tests/e2e/test_cox_extremes.py` was run at each power of ten from 1e2 to 1e15, with both signs, in six kinds of people, as a shared and as a site covariate.
No estimate of those 336 scans was off by 1e-6. Eleven, all with a shared covariate, completed with only `NO_CONVERGENCE` rows.

## Leaks

**A logistic scan and a Cox scan gave 99 of one case's 100 genotypes, under `standard`.** Any column can be the time. With a rare 0/1 column that only one case has, that case is alone in the second risk set,
so the two scores differ by their genotype. The residuals passed, since they look like the event itself.

That difference is weighted by the cumulative hazards, which are now checked as a third trait. Of 30 ordinary scans of 23,700 people, this held one more under `standard`.
Under `strict` it was the named cause of three holds.

The same person still shows if the time has three values. Two logistic scans then give the first two risk sets' scores, and the rest gave 59 of 60 genotypes. `standard` compares no combinations of traits.

Each checked column was switched off in turn, and tests then failed because a scan that must be held completed:
one without the times, one without the martingale residuals, two without the cumulative hazards, and six without all three.

## Smaller faults

- People who are at risk at no event are not analysed, and often they are only a few. The checks of who is analysed then held 2 of 15 ordinary scans on years of follow-up under `standard`, and 9 under `strict`.
  Keeping those people would let carriers who weigh nothing count in the carrier filter.
- The scan starts from the event's logistic fit. So it drops a site of cases only, and fails if one site's covariates separate a case, although a partial likelihood needs neither.
- Relative hazards are not rescaled in each risk set. A covariate that makes them overflow, or differ by 1e8 across delayed entries, fails the scan.

See the later fixes of [the people](bugs/cox-used-logistic-people.md) and [extreme values](bugs/cox-extreme-values.md).

## Faults

A scan of 30,000 variants had the same rows on three threads as on one, with each of the nine nodes killed and restarted once.
