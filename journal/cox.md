# Cox regression

Biobanks record when a disease began, and a consortium that wanted hazard ratios had to keep REGENIE and METAL. With a baseline hazard for each site, the partial likelihood is a sum over the sites,
so it fits the rounds that exist. The targets, at 620,000 people and 9 million variants, were 25 core-hours and 6 GB sent by a site.

## A logistic scan with other rounds

A third `Family` would have touched about sixty matches, and every disclosure rule for binary traits would have needed a second case. Instead the request is logistic and names its times.
Admission, the search for separation, the shared-covariate test, the gate and the test of collinearity run unchanged. The plan then fits the Cox null model in the logistic model's whitened columns.

- Plans pin the bytes of `Columns`, so a new field would have ended the running scans of an earlier release. The times go in the map of offsets, under keys that no chromosome has.
- People who are separated as controls add nothing to a partial likelihood either. People who are separated as cases do, so that scan fails.
- The logistic driver's state machine, with its series, Firth's stages and error bounds, assumes independent terms. The Cox fit has its own small climb, and shares the elimination of own columns,
  the fixed-point layouts, the range vote and the penalty.

[A later fix](bugs/cox-used-logistic-people.md) changed that logistic model, so that it separates no event.

## Light rounds

A full round costs O(k²) for each person. A light one keeps the covariates' information from the null fit, and computes the score and the genotype's row in O(k).
That row is a product of the Hessian with a vector, so it needs only two sums over the risk sets. Each round regresses the genotype on the covariates again, until the row is nearly zero and the stale block no longer matters.

Adding a person to a risk set is a scattered write, which does not vectorise across people. So the eight lanes are eight variants. They share each read of a covariate, and no lane sees another.

| change | 10% events | 0.2% events |
|---|---|---|
| light rounds up to a β of 1.5, and at most six | 34.7 core-hours, 4.1 GB | 89.2, 6.3 |
| light up to 5, with tolerances divided by e^(2\|β\|), and steps that follow the information's measured growth | 29.7, 3.9 | 49.4, 4.7 |

These are single runs of `bench/cox.py --variants 2000`, on an overloaded machine, with 11 covariates and delayed entry. The two parts of the second row were not timed apart.
The light kernel took 70% of the workers' time, with no loop above a fifth of that. A shared pass in float32, as logistic scans have, would be the next step.

Whether a site's own coefficients have settled is a vote. A total of their steps would be one site's own number if only that site had the covariate.

## Tiles

With 11 covariates, a light round takes about 90 vector operations for each person: 44 for the covariates, 22 for the exponential, and the rest for decoding and the risk sets.
At two a cycle and 3.5 GHz, one round of every variant is 2.5 core-hours with AVX-512 and 5 with AVX2. So a fit of four rounds leaves AVX2 almost nothing for the rest of the scan.

The first kernel ran each step as its own loop over 128 people, and its hottest loops were those that touch memory first. Now all steps run on eight people at a time, from one prefetched stream.
People are ordered so that their risk sets stay in cache, and the first round skips the exponential and stores nothing. These parts were not timed apart.

The table has core-hours at 10% / 0.2% events. They are single runs of `bench/cox.py --people 177000 --sites 4 --variants 2000` on an overloaded EPYC, multiplied by 620 / 177.

| kernel | AVX-512 | `COFIT_SIMD=avx2` |
|---|---|---|
| the first | 31 / 58, and 39 / 64 | 42 / 72 |
| tiles, computing each hazard again in the second pass | 17 / 31 | |
| tiles, keeping the hazards | 16 / 25, and 15 / 28 | 27 / 51, and 35 / 49 |
| one register of variants, and four exponentials interleaved | 14 / 23 | 23 / 42 |

The second row is the third with `Points::terms` called in both passes, as it still is at the null fit.
It was a wrong guess that a gain here would hold elsewhere. On a quiet Zen 3, which has only AVX2, three alternating runs at 620,000 people and 14 sites gave 35.1 to 38.8 / 60.6 to 64.1 for the first row,
and 33.0 to 34.8 / 54.6 to 63.5 for the third. Its tile needs 32 registers there, which led to the fourth row. That row has not been timed on the Zen 3.

The number of rounds is unchanged. At 0.2%, the few slow fits of each task also leave most lanes empty for many rounds.

## Accuracy

The cohort of `tests/e2e/test_cox.py` was also fitted by `coxph` of survival 3.8.12, with ties, delayed entry, a site covariate, and the penalty as one more stratum of two half events.
Over 43 rows, `BETA` and `SE` differed by at most 5.1e-8, which is their rounding. One of the rows had a `BETA` of -30.7.

## Calibration

`bench/cox_calibration.py` scanned 25,000 null variants at each frequency, with 114 events among 30,000 people. These are false positives as multiples of the nominal rate.
Only 2.5 are expected at 1e-4, and nothing here reaches genome-wide levels.

| frequency | default at 1e-2 | 1e-3 | 1e-4 | Wald at 1e-2 | 1e-3 | 1e-4 |
|---|---|---|---|---|---|---|
| 0.001 | 0.20 | 0.24 | 0.4 | 2.10 | 4.60 | 16.4 |
| 0.005 | 0.57 | 0.40 | 0.4 | 1.33 | 4.36 | 11.2 |
| 0.02 | 1.48 | 0.44 | 1.2 | 0.92 | 2.16 | 2.8 |
| 0.2 | 1.00 | 1.08 | 0.4 | 0.88 | 0.92 | 0.8 |

## What remains

- The checks see each site's Nelson-Aalen residuals, as a second trait. The null fit's own residuals depend on pooled coefficients, which no checked column may. So a person whom the covariates give an extreme hazard
  is caught only if a covariate or that residual is an outlier.
- Under `standard`, two pairs of time columns whose order differs for one person at each of three sites pass, as two such traits do. `--time` takes no expression, so the sites must have supplied both.
- The rule that no two sites hold nearly all of a covariate's information uses the logistic weights. Only the rule for one site is repeated with Cox's.

[The review](review-of-cox.md) has the rest.
