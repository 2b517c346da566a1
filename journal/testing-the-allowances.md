# Testing the allowances

The bound of 1e-6 has parts that are measured and not proved. We looked for rows that miss it, with `crates/kernels/tests/exactness`, whose reference shares no arithmetic with the program.

## What was wrong

Both finds needed a covariate with extreme values, and neither came from an allowance for rounding.

- [A logistic fit could end too early](bugs/extreme-value-hides-maximum.md).
- [A vast value rounded the other values away](bugs/vast-value-rounds-the-others.md).

## The sum in float32

[A review](shared-pass-review.md#a-later-review-of-the-cheaper-first-read) found that the first read's Σ w h² can exceed its allowance of 3e-7. A record that we made for it was off by 4.5e-7.
The sum has no negative terms, and starts again after every 32, so its additions lose at most 1.9e-6 of it. Each row now counts that bound on top of the allowance, which is left to cover the terms' own rounding.
The test is `a_very_rare_variants_information_is_within_its_slack`. We know of no published row that this made wrong.

## Rows at the limit of float64

[A conditioned linear row](fresh-rows.md#the-runs) had been 8.7e-7 from a reference in float64. We did not draw that row again. We ran the kinds with proxies, large units and hostile rounding for the seeds 3000 to 3149, with 3,000 people, before the fixes above.
Of 574,626 estimates, none was wrong. The worst error was 6.0e-7, and 4.7e-7 in the kind for Firth's fit. So those allowances stay as they are.

Cox regression was tried with one value of 20 to 3e8 times the spread, beside variants that cancel or reverse that covariate's effect. None of 1,080 rows was wrong, and the worst error was 1.8e-7.

## Firth's maxima

The reference usually starts Firth's climb at the published `BETA`. For one run it started at the null fit, in steps of 0.02, on 96 scans of 300 people with values of up to 1e7 and `--firth all`.
All 3,684 estimates agreed to 3e-9. The other 924 rows had none, as [the model allows](../docs/models.md#firths-fit). So the limit on the kurtosis remains a measured one.

## Credible sets

`bench/credible_sets.py --traits 25` plants one to three causal variants in each of 1,000 loci of 30 linked variants, in 20,000 people, and runs `scan loci --stepwise`.
Every signal had a set, of 3.5 variants on average. Of the 1,526 sets, 98.0% held a causal variant.

| causal variants in the locus | linear | logistic |
|---|---|---|
| 1 | 98.7% of 150 | 97.9% of 141 |
| 2 | 97.2% of 281 | 99.2% of 239 |
| 3 | 97.5% of 363 | 98.3% of 352 |

The linkage is synthetic, and every causal variant was on the list and fully called.
