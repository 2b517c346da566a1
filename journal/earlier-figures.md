# Figures of earlier releases

These were in the guide, and have not been measured again since the shared pass.

## What the fixes since 0.2.0 cost

At 140,000 people, the fixes up to `5b80d2c` took 2.1 times the CPU of 0.2.0 for a week, and 6 times for a rare trait. The log-F default wins back much of that.
In single runs beside those above, `e75d93e` took 4.77 ns and 299 bytes for the `borealis` week, and 77.8 ns and 1,923 bytes for the rare trait of `diverse`, both with shared PCs.

## Beside plink2

plink2 is Debian's, on one thread, on the data pooled, without site dummies and with start-up left out. For the week, it takes all traits that have the same covariates in one run.
This is one run of release 0.2.0 with `min_carriers=1000`, on 32 cores without AVX-512, in which plink2 fitted 136 variants of the lone scan and 17 of each of the week's.

| | plink2, ns | cofit, ns | times less |
|---|---|---|---|
| a lone scan with 10% cases | 224 | 5.40 | 42 |
| the week | 209 | 2.66 | 79 |

## Threads

These figures are for a lone scan in release 0.1.0, and were not measured again. One site of 212,000 people and 120,000 variants, on 32 virtual cores of an idle EPYC without AVX-512. Throughput is given as a share of linear.

| threads | in mid-scan (target 0.85) | threads busy | CPU for the same scan | with the scan's start and end | the machine itself |
|---|---|---|---|---|---|
| 4 | **0.82**, 0.88, 0.87 | 4.1 | 1.11 to 1.19 times | 0.76, 0.82, 0.81 | 0.97, 0.93, 0.90 |
| 8 | **0.80, 0.81, 0.84** | 8.1 to 8.3 | 1.14 to 1.23 | 0.67, 0.68, 0.72 | 0.96, 0.94, 0.96 |
| 16 | **0.69, 0.74, 0.81** | 15.4 to 16.5 | 1.22 to 1.32 | 0.47, 0.53, 0.57 | 0.87, 0.78, 0.81 |

One run on the Xeon gave 0.93, 0.92 and **0.80** in mid-scan, where the machine itself gave 0.99, 0.99 and 0.95.

**The target is missed.** The threads are kept busy, but each gets slower. The last column is how small matrix products in separate processes
scale there, so at 16 the machine accounts for most of the loss in two runs and under half in the other. We suspect the shared cache for the rest, and have not shown it.
A scan also has [two or three seconds](thread-scaling.md) that threads do not shorten, out of seven or eight here.

## Memory and the store

The peaks are for the week in release 0.2.0, at the largest site, which has 212,000 people.

| | 0.2.0 | 0.1.0 | target |
|---|---|---|---|
| a coordinator's peak, MB | 62, 62, 64 | 57, 56, 57 | 2,000 |
| a gateway's peak, MB | 1,892, 1,759, 1,822; 1,967 with site covariates | 1,688, 1,698, 1,638 | 2,000 |
| a one-thread worker's peak, MB | 1,851: **missed** | 506 | 1,000 |
| the store over its PGEN | | 0.80 | 1.25 |
| importing PGEN, ns | | 2.1, 2.6, 2.0 | 5 |

These runs are too short to show what a whole genome adds. [scale.md](../docs/scale.md) has the runs on separate machines.

Those figures for the store are from synthetic dosages. Imputed data in linkage take 0.94 to 1.14 of their PGEN. **Hard calls of small cohorts miss both targets,** at up to
2.9 times the PGEN and, for a few hundred people, 7 ns ([every figure](store-format.md#genotypes-in-linkage)).

## Accuracy

`bench/accuracy.py` runs 16 scans together on each of 13 kinds of cohort, and the outside oracle refits every row.

- The cohorts have 800 to 400,000 people and 0 to 40 covariates. Some have site covariates, outliers of 300 standard deviations, or dosages on no 16-bit grid.
- The traits are balanced, rare, nearly all of one ancestry, absent from a site, conditioned on a variant, weighted over many orders of magnitude, and in units from millionths to thousands.
- The variants are rare, private, nearly constant, near copies of a covariate, missing where the trait is high, and at the limit of the bound of 0.2.0's [first visit](first-visit.md).

| kernels | rows | of them fitted | wrong | worst error in BETA or SE | worst in LOG10P, over 1 + LOG10P |
|---|---|---|---|---|---|
| AVX-512 VNNI | 126,240 | 107,881 | **1** | 2.0e-7 | 0.26 in that row |
| AVX2 and portable, half each | 126,240 | 107,074 | 0 | 2.1e-7 | 2.4e-5 |

**The wrong row had the right estimate and the wrong p-value:** 1 instead of 0.44. It has since been fixed. It is one of the 5,689 rows of Firth's fit, in a cohort of 5,000 with outlying covariates. Its
[penalised null model has two maxima](../docs/models.md). [The review](bounds-review.md) has the details, and what earlier runs found.

`bench/rounding.py` draws rows whose rounding errors do not average out: traits in large units, fine and faint dosages, close proxies of a
conditioning variant, and a site that lacks a variant. It runs each scan with others and alone, and refits every row in extended precision.
These are the results of `--cohorts 4 --share 1.95`. The rows are far harder than a real scan's. With another seed, one row of Firth's fit
was [off by 1.6e-6](bugs/flat-firth-magnifies-rounding.md), and now has no estimate. The figures for 0.2.0 are from an earlier reference fit, which was itself inexact for a few faint dosages.

| release | seed | rows | wrong | worst error in BETA or SE | `NO_CONVERGENCE` |
|---|---|---|---|---|---|
| 0.2.0 | 8675101 | 202,094 | **2,761** | 2.5e-3 | 4,804 |
| this one | 84240 | 202,094 | 0 | 5.3e-7 | 7,842 |

## Memory before 0.3.0

At a site of 212,000 people, admitting and planning 30 scans at once took the gateway to 1.7 GB. Running them takes more.
In one run of 30 scans over a million variants (commit `0f6c6fb`, `strict` policy), the largest site's gateway peaked at 2.4 GB, and a worker at 2.1 GB.
