# A rare trait in `meta`, from any tool's rows

**The problem.** [Adding up likelihoods](strata.md#a-rare-trait-in-meta) was calibrated only for cofit's default rows. An outside test found that twelve strata with Firth's fallback made 999 of 1,000 null variants significant at 1e-3,
and that six files in REGENIE's form had 25 times the nominal false positives at 1e-4.

**Chosen.** Each row gives its *unpenalised* curve, in `report/src/combine/curve.rs`. The sum gets the log-F penalty once, and only if it has under 0.75 cases' information. For a Poisson count O with the expectation E, the rows mean this:

| row | `BETA` | 1 / `SE`² |
|---|---|---|
| maximum likelihood | log(O / E) | O |
| Firth's | log((O + ½) / E) | O + ½ |
| a score test, as REGENIE's uncorrected rows | O / E − 1 | E |
| SAIGE's | O / E − 1 | from its p-value |

cofit and plink2 name each row's method. For other files, the frequency and the file's typical `SE` give E, and the row's own weight then shows which reading holds.
E counts only within the range of those readings, so a wrong frequency costs a row no more than weights of 1 / `SE`² would. A file's share of cases is known only within a range, and the weaker result at its two ends counts.

## Options

Only the chosen one was built. The others were rejected by arithmetic.

| option | why not |
|---|---|
| Refuse Firth's rows | REGENIE's files, which are the best that a cohort can give, would stay inflated. |
| Read every unnamed row as a fit, or every one as a score test | Either is off by about half a case for each file of the other kind. |
| Signed roots of the tests, with fixed weights | They were [inflated with eight strata](strata.md#a-rare-trait-in-meta), and keep Firth's half cases. |
| SAIGE's `Tstat` and `var` | They are lost in GWAS-SSF, so the general rule is needed anyway. |
| Always give the sum's maximum as `BETA` | Ordinary rows would differ from METAL's and from release 0.5.0's, for a gain of under a quarter of `SE`. |

## Calibration

`tests/e2e/null_cohorts.py` wrote each tool's rows from tables of alleles, by that tool's documented rule. REGENIE and SAIGE themselves were not run. Each cell has 200,000 null variants with frequencies of 0.1% to 20%, and 200 cases among 20,000 people.
These are the program's false positives over nominal at 1e-3 and 1e-4. The likelihood ratio of the pooled table had 0.7 to 0.9, and 0.5 to 1.25.

| files | two of 100 cases | eight of 25 cases | power at 1e-4 with four of 50 |
|---|---|---|---|
| REGENIE with `--firth` | 0.57, 0.65 | 0.60, 0.40 | 0.40 |
| the same with `--firth-se` | 0.30, 0.25 | 0.42, 0.25 | 0.36 |
| the same as GWAS-SSF, without `CHISQ` | 0.62, 0.50 | 0.58, 0.65 | 0.40 |
| SAIGE | 0.75, 0.70 | 0.58, 0.65 | 0.40 |
| plink2 with Firth's fallback | 0.68, 0.60 | 0.51, 0.65 | 0.39 |
| plink2 with only Firth's fits | 0.65, 0.50 | 0.58, 0.50 | 0.39 |
| maximum likelihood alone | 0.33, 0.20 | 0.12, 0.25 | 0.30 |

Power is at an odds ratio of 2.5, where the pooled test has 0.40. cofit's own two strata with 200 cases gave 0.64 and 0.44 on 160,000 rows.

Two first attempts failed. With `--firth-se`, a protective row was read as fewer than no cases, and overstated by up to 2 in `LOG10P`, so the shorter of two steps now counts.
Eight files without any fallback had 3.65 times the nominal rate at 1e-4, because they lack just the rows without a case. Such a file now loses its rows with under four expected cases, and those count as not significant in the last line.
That is noticed only if it has 20 rows at which a half to one case is expected.

## An unknown share of cases

The first version took `N` for the number of people and cases for the minority, and [both can be false](bugs/meta-misjudges-share-of-cases.md).

| option | verdict |
|---|---|
| Use only stated numbers of cases | GWAS-SSF and REGENIE's default output have none. |
| Always take the weaker of no cases and no controls | Calibrated, but every protective allele of an ordinary rare trait would be read as skewed the wrong way. |
| Estimate the skewness of Z | By arithmetic, a fit's Z has minus twice a score test's skewness, and real files' harmful rare alleles would swamp it. |
| Start from the whole range, and narrow it by two signs | Built. An allele that the rarer class lacks has a bounded Z, whatever the test. A fit's weight grows with an excess in the rarer class. |

Each cell has three files of 7,000 people beside one scan of 2,400 people with 1% cases, and 84,104 rows: eight draws of 10,513 null variants. The files came from `tests/e2e/null_cohorts.py`, with seeds that nothing was tuned on.
These are false positives over nominal at 1e-3 and 1e-4, where 8 rows are expected.

| files | cases | `N` | before | after |
|---|---|---|---|---|
| score tests | 1% | effective | 1.24, 1.31 | 0.54, 0.59 |
| score tests | 99% | true | 2.76, 10.2 | 0.95, 0.95 |
| the same without alleles under 3%, 63,936 rows | 99% | true | 2.11, 4.54 | 0.75, 0.47 |
| score tests | 99% | effective | 1.36, 1.55 | 0.61, 0.36 |
| score tests | 50% | true | 0.96, 0.95 | 0.70, 0.71 |
| REGENIE with `--firth` | 1% | effective | 2.97, 7.02 | 0.54, 0.59 |
| REGENIE with `--firth` | 99% | effective | 2.77, 5.95 | 0.36, 0.12 |
| SAIGE | 99% | none | 0.77, 0.71 | 0.88, 0.48 |
| plink2 | 99% | effective | 1.87, 3.09 | 0.51, 0.36 |

With two files of 10,000 people and about 400 to 670 true variants, half of them protective, power at 1e-4 stayed at 0.61 and 0.65 for REGENIE's files of 1% and 10% cases.
For score tests it fell from 0.66 to 0.64 with 10% cases, and from 0.76 to 0.75 and 0.72 to 0.71 with 50%.
