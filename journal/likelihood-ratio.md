# Likelihood-ratio p-values

**The problem.** Release 0.1.0 published Wald's test. With 620,000 people and 0.2% cases it gives 200
times the nominal false positives at 5e-8, averaged over minor allele counts from 200 to 10,000. The
estimates were right, so no comparison with a pooled fit could show it.

**The choice.** Logistic scans use the likelihood ratio, penalised in Firth's rows. A saddlepoint test
calibrated no better in a prototype, and was not built.

## Calibration

`bench/calibration.py` enumerates every 2 x 2 table that is more likely than 1e-13, for 60 allele counts,
and has a running cluster fit each one (5,324 variants). The cells are false positives as a multiple of
nominal: the mean over the counts, and the highest.

| cases | test | 1e-3 | 1e-5 | 5e-8 |
|---|---|---|---|---|
| 0.2% | likelihood ratio | 0.55 (1.6) | 0.49 (2.4) | 0.46 (2.9) |
| 0.2% | Wald | 2.34 (9.4) | 15.85 (97.0) | 199.71 (1,603.5) |
| 1% | likelihood ratio | 0.85 (2.3) | 0.76 (2.1) | 0.76 (2.2) |
| 1% | Wald | 1.46 (4.3) | 5.10 (21.2) | 30.59 (165.7) |

The program's LOG10P matched each table's closed form to 8.5e-7 of 1 + LOG10P. Enumeration needs a model
without covariates. We did not measure calibration with them.

## Where the statistic comes from

- **An expansion at the null** needs nothing new: the gain is the integral of the score's polynomial.
- **An expansion at a point** sends one more word, the gain at that point. Two float32 losses of 1e5
  cannot be subtracted, so the kernel computes each sample's ratio of likelihoods minus one, multiplies a
  tile's ratios in float64, and takes one logarithm for the tile. That needs no vector logarithm.
- **Newton-Raphson** subtracts two float64 losses. Below |z| = 1e-3 that difference is mostly rounding,
  and the two tests agree to 2e-6 in z, so Wald's statistic stands in.
- **Firth's fit** is followed by a second fit with β held at zero. Zeroing the last row of the inverse
  Cholesky factor turns every step into one of the covariates alone, so both fits share their code.

A profile round now ends a fit only if the bound on LOG10P holds too. That matters for Wald's test as
well: an error of 4e-7 in an SE of 0.002 is 4e-4 of the chi-square. Least squares had a similar gap. Its
choice between one and two words looked only at absolute errors, so a nearly perfect fit in units of 1e-9
had its chi-square wrong by 1e-3. It now also looks at the relative error of the residual.

On 7,200 rows of `bench/accuracy.py`, the worst error in LOG10P was 6.2e-7 of 1 + LOG10P.

## Cost

These are the workers' CPU seconds for 1,200 variants of the Borealis preset, with 620,000 people, 11
covariates and site intercepts. Each is the median of three or four scans on a machine that was overloaded
by other work, so differences under about 15% are noise. The later columns include the
[new carrier count and the range checks](counting-every-site.md). Bytes per variant and site are in brackets.

| trait | `min_carriers` | Firth rows | 0.1.0 | `--test wald` | likelihood ratio |
|---|---|---|---|---|---|
| 10% cases | 1,000 | 1 | 2.3 (287) | 2.1 (300) | 2.3 (304) |
| 10% cases | 20 | 1 | 2.1 (302) | 2.0 (315) | 2.3 (320) |
| 0.2% cases | 1,000 | 1 | 3.0 (472) | 3.1 (501) | 3.4 (507) |
| 0.2% cases | 20 | 32 | 3.7 (890) | 4.0 (921) | 5.1 (1,118) |

The last row is the price of the penalised null, whose last step reads every sample. Its objective needs
less accuracy than β does, so the non-carriers' series could often serve. We have not tried that.
