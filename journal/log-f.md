# The fallback for separated variants

## The problem

With 0.2% cases, 4% to 6% of variants have no usable maximum likelihood estimate. Firth's fit of those rows took 60% to 90% of the scan's CPU, and
up to 1,193 rounds for one job. None of them had a p-value below 0.01. With site covariates the least curvature of Firth's objective was -0.70 of
the information, even at 620,000 people, so the rows [had no single right answer](firth.md) either.

## The options

| option | finding |
|---|---|
| Prove concavity more often, and so climb quickly | It helps only with shared covariates. With site covariates the objective is really not concave. |
| REGENIE's approximate Firth | It had two maxima in 3 of 171 rows, and gave 8.43 for a significant `BETA` of 9.70. |
| Publish no estimate | It would lose the variants that only cases carry. |
| log-F(1,1) on `BETA` alone | It is strictly concave, needs no second fit for its test, and opens no new kind of total. Chosen. |

The price is that analysis plans name Firth, and that large effects in few carriers are shrunk. [The last section](#beside-firth) has the comparison.
`Firth::Off` was appended to the request's enum, so signed requests keep their meaning. A command that is repeated with its request key, and without
`--firth`, still finds a scan from before the change.

## Keeping the rounds few

On the `diverse` preset no dosage is a whole number, so every Newton-Raphson round reads every person. A round also sends 480 to 740 bytes.

- **Maximum likelihood is ruled out at β = ±5.** The fit starts there, and β waits while the other coefficients settle. That usually takes one round.
- **Both fits start from an exponential model of the profile likelihood,** made from the first round's totals. Our first version took the non-carriers' dosage
  to be zero. Under imputation noise that put the intercepts 0.46 standard errors off, which cost a round in each fit. A pooled estimate of the noise spoiled the
  start for clean variants. Each site now estimates it for its own intercept.
- **The approximate stage ends at a decrement of 5e-4,** not 3e-6, since the next step squares it. Its rounds all use 32-bit fields.
- **A variant whose SE is far above 5 is given up early.** Before, it first converged to eight digits.
- **Counts share words.** The carrier filter took eight bytes for a number below 100.

A `LOGF` row of `diverse` then took 4.3 rounds instead of 6.1. Such rows are still deferred by the first pass, so that they do not delay the common traits of their group.

With each site's own PCs, half to two thirds of *all* the rare trait's variants took five profile rounds and then two or three Newton-Raphson rounds. We guessed that
float32 or the width of the fields set a floor, and tried float64 and wider fields. On `diverse` that changed almost nothing. The fits had converged after one round, but the error
bound grows exponentially with the largest possible change of a linear predictor, and was up to 1e30. Such a fit now leaves the profile rounds at once and keeps its
point. A Newton-Raphson fit with a small SE also stops sooner, because the error left in SE is about the decrement times SE². Those rows' bytes halved. They still read every person
for a full information matrix, and a bound for each site's own block would avoid that.

## A site that analyses nobody

One variant stopped a scan for good. Without site intercepts, the whitened intercept is a constant that each site read from its first person, and a site with nobody took
it to be 1. That site's copy of the shared intercept then differed from the others'. Its sums were zero anyway, but Firth's fit measures curvature from the coefficients, so it
left the fit at another round.

The rule is that whatever steers a fit comes from the pooled model or from opened totals. The constant now comes from the pooled basis, and a design's shape no longer has it. It had also
entered the profile rounds' warm start. Reading the null fit, the search for separation and the batch's stages showed no other such value. Every cohort of the `pooled` tests now has one more site
that analyses nobody, and all sites must ask for the same bits of the shared coefficients in every Newton-Raphson round.

## Firth's fit on request

Small sites caused two false alarms, each of which sent all rows on the slow climb.

- The test at the null fit bounded the trace of Σ w leverage x x', to which every site with one case adds 1. What matters is that matrix's largest eigenvalue. If the trace is too
  large, each site now checks its own part against a share of the pooled information, and the sites count their doubts. A sum of eigenvalues would have been a new total.
- The first step overshoots in a small site's intercept, and the way back looked like a loss of information. Half of any gain may now be lost again. With six sites of one case each,
  this alone had cost 265 rounds. The test now allows 80.

Where the objective is clearly concave, the penalised null model uses the non-carriers' series again, and starts from the fit's covariates.

## Accuracy

statsmodels refitted 2,070 `LOGF` rows of two `diverse` consortia of 40,000 people with shared PCs, 60 with each site's own, and 43 at 620,000 people. The largest difference in `BETA` or `SE` was 5.8e-8, nearly
all of it the rounding of published rows. In `LOG10P` it was 1.0e-6 of 1 + `LOG10P`.

With fresh seeds, `bench/accuracy.py --share 0.1 --simd best` found none of 12,624 rows wrong, and the worst was 1.0e-7 off. `bench/firth.py --cohorts 6 --variants 50 --size 2` found
none of 1,800 wrong, of which 984 were Firth's.

An outside test refitted 766 `LOGF` rows of 11 scans of 4,650 people, with statsmodels and its own code. They had sites that analyse nobody, no site intercepts, own PCs, offsets, noisy dosages,
missing calls, variants that only cases carry, and as few as 8 cases. The largest difference in `BETA` or `SE` was 5.0e-8, and no fit failed.
GWAS-SSF has no column for the method, so [its metadata count the penalised rows](bugs/ssf-omits-penalty.md).

## Cost

`bench/rare_trait.py --firth --threads 6` ran three times for each preset at `b7371638`, with 620,000 people, on a quiet AMD EPYC with 32 cores and AVX2. `borealis` had 4,000
variants and `diverse` 2,500. The table has medians and ranges. One run of `diverse` was stopped at its time limit before the last scan, so the last ratio has two values.

| preset, PCs | bytes a row | CPU a row, ms | times `min_carriers=1000` | `--firth fallback`, times the default |
|---|---|---|---|---|
| `borealis`, shared | 425 | 5.0 | 1.01 (0.84 to 1.05) | 1.99 (1.82 to 2.12) |
| `borealis`, own | 327 | 17 | 0.97 (0.90 to 1.10) | |
| `diverse`, shared | 601 | 16 | 1.66 (1.52 to 1.67) | 2.64 (2.63 to 2.75) |
| `diverse`, own | 338 | 34 | 1.08 and 1.20 | |

The aims were 600 bytes, 1.5 times and 3 times. **`diverse` with shared PCs misses the second, and is on the edge of the first.** Each round of its separated rows computes a full information matrix
from every person. Taking the rounds before the last from O(k) sums should close both gaps, and has not been tried.

## Beside Firth

These figures are by exact enumeration, at 620,000 people with 0.2% cases.

| | log-F | Firth |
|---|---|---|
| false positives at p < 5e-8, as a multiple of nominal | 0.48 | 0.46 |
| power, with 300 carriers and β = 3 | 0.823 | 0.823 |
| bias, with 30 carriers and β = 0 | -0.02 | +2.15 |
| bias, with 30 carriers and β = 3 | -0.79 | -0.09 |

Five cases among 20 carriers give a `CHISQ` of 36, and 44 by Firth's fit. With log-F, [the table of false positives](likelihood-ratio.md#calibration) became:

| cases | test | p < 1e-3 | p < 1e-5 | p < 5e-8 |
|---|---|---|---|---|
| 0.2% | likelihood ratio | 0.57 (1.6) | 0.49 (2.4) | 0.48 (2.9) |
| 1% | likelihood ratio | 0.89 (2.3) | 0.78 (2.1) | 0.78 (2.2) |
