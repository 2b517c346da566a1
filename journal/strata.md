# Strata and outside cohorts

**The problem.** Consortia test interactions and combine their result with cohorts that can only release files. Both needed other tools.

**Chosen.** There is no interaction kernel. `--by` submits an ordinary scan for each stratum, and `compare` and `meta` are arithmetic on signed rows, in `report/src/combine`.
So nothing new is opened about a variant. With two strata, the result equals statsmodels' pooled fit in which the stratum interacts with every column, within 2e-6 (`tests/e2e/test_strata.py`).

## Decisions

| question | options | chosen, and why |
|---|---|---|
| Where do a column's levels come from? | The dictionary, which analysts do not have. The list of traits, which takes minutes on a wide file. A dry run with the column as a categorical covariate, whose record has no levels. | The traits job takes one column's name, and gathers the labels that five people have at a site. An admission shows the same of a categorical covariate. |
| Where does a band's mean come from? | A new sum, or the plan. | The plan has the mean of each shared covariate that it kept, so bands adjust for the column. A band in which it is constant, such as never-smokers' pack-years, has none. The bands then stand one unit apart, with a notice, and `--levels` overrides that. |
| Does a hold in the dry run stop the submission? | Stop, or name it and go on. | Only failures and refusals stop it. A held stratum is normal for ancestries, and could otherwise never reach an approver. |
| When do two scans overlap? | Ask the sites to count shared people, or reason from the requests. | The requests. A count would be a new total about two sets of people. Scans that are disjoint only by accident are refused. |
| When does a file overlap a scan? | The correlation of Z scores, or the variance of their differences. | The variance, because shared polygenic effects raise the correlation but cannot lower the variance. Genomic control can, so it gives a notice and no refusal. |
| Is an indel with exchanged alleles the same variant? | Always, as METAL assumes, or never. | The file's SNPs decide. If they keep the list's order, so must its indels. |
| When do frequencies contradict the strand? | A fixed difference for each SNP, or a rate. | A rate, against the same file's other variants, since ancestries differ in the minor allele. |
| How do unsorted files stream? | Sort them outside memory, or index the list. | One file at a time fills a table of 24 bytes a listed variant. Every input then lies in a temporary file in the list's order. Variants outside the list are lost, and counted. |

## Calibration

`bench/strata.py calibration` ran the program on 20,000 people and 20,000 variants, with ten null traits of each kind and the gate of 20 carriers. These are false positives over nominal.
About 18 are expected at 1e-4, and neighbours are linked, so that column is uncertain by a quarter or more.

| null | strata | test | rows | at 1e-2 | at 1e-3 | at 1e-4 |
|---|---|---|---|---|---|---|
| variance grows with age | sex | compare LOG10P_INT | 180490 | 1.02 | 1.10 | 1.27 |
| variance grows with age | sex | compare LOG10P_HET | 180490 | 1.02 | 1.10 | 1.27 |
| variance grows with age | sex | compare LOG10P_JOINT | 180490 | 1.06 | 1.09 | 1.50 |
| variance grows with age | sex | meta LOG10P | 184420 | 1.03 | 1.03 | 1.03 |
| variance grows with age | age:50,60 | compare LOG10P_INT | 170730 | 1.05 | 1.15 | 1.41 |
| variance grows with age | age:50,60 | compare LOG10P_HET | 170730 | 1.03 | 1.03 | 1.23 |
| variance grows with age | age:50,60 | compare LOG10P_JOINT | 170730 | 1.07 | 1.14 | 1.11 |
| variance grows with age | age:50,60 | meta LOG10P | 181680 | 1.01 | 0.92 | 1.16 |
| 10% cases | sex | compare LOG10P_INT | 180490 | 0.89 | 0.95 | 0.89 |
| 10% cases | sex | compare LOG10P_HET | 180490 | 0.89 | 0.95 | 0.89 |
| 10% cases | sex | compare LOG10P_JOINT | 180490 | 0.98 | 0.98 | 1.11 |
| 10% cases | sex | meta LOG10P | 184420 | 0.94 | 1.13 | 1.19 |
| 10% cases | age:50,60 | compare LOG10P_INT | 170730 | 0.90 | 0.94 | 0.59 |
| 10% cases | age:50,60 | compare LOG10P_HET | 170730 | 0.89 | 0.69 | 0.76 |
| 10% cases | age:50,60 | compare LOG10P_JOINT | 170730 | 0.97 | 0.84 | 0.64 |
| 10% cases | age:50,60 | meta LOG10P | 181680 | 0.94 | 1.11 | 0.99 |
| 1% cases | sex | compare LOG10P_INT | 180490 | 0.68 | 0.48 | 0.22 |
| 1% cases | sex | compare LOG10P_HET | 180490 | 0.68 | 0.48 | 0.22 |
| 1% cases | sex | compare LOG10P_JOINT | 180490 | 0.93 | 0.84 | 0.89 |
| 1% cases | sex | meta LOG10P | 184420 | 1.13 | 1.75 | 3.25 |
| 1% cases | age:50,60 | compare LOG10P_INT | 170648 | 0.70 | 0.67 | 0.70 |
| 1% cases | age:50,60 | compare LOG10P_HET | 170648 | 0.63 | 0.59 | 0.47 |
| 1% cases | age:50,60 | compare LOG10P_JOINT | 170648 | 0.93 | 0.92 | 1.05 |
| 1% cases | age:50,60 | meta LOG10P | 181669 | 1.22 | 1.99 | 3.74 |

`compare` is calibrated, or conservative for a rare trait. **That `meta` was not calibrated with 200 cases:** weighting by inverse variances is a Wald test, here as in METAL.

### A rare trait in meta

A stratum in which more cases carry an allele has both a larger `BETA` and a smaller `SE`, so the weights follow the outcome. We simulated tables of genotypes in numpy, with cofit's log-F rows, and 37,500 to 150,000 variants for each row. These are false positives over nominal at 1e-3 and 1e-4.

| cases in the strata | the pooled fit | weights of 1 / `SE`² | signed roots of `CHISQ`, weighted by 1 / `SE` | added likelihoods |
|---|---|---|---|---|
| 100 and 100 | 0.8, 0.8 | 3.0, 7.4 | 0.9, 0.8 | 0.8, 0.6 |
| 45, 65 and 90 | 0.6, 0.8 | 3.4, 7.4 | 0.8, 1.0 | 0.6, 0.8 |
| eight of 25 | 0.7, 0.8 | 6.9, 13.6 | 1.5, 1.6 | 0.6, 0.8 |
| 100 of 100,000, and 1,000 of 2,000 | 1.1, 0.8 | 1.1, 1.0 | 1.1, 0.7 | 1.1, 0.9 |

We chose the last column. `BETA`, `SE` and `CHISQ` fix a skewed curve for each input, which is exact for a Poisson count. At an odds ratio of 2.5 it had the pooled fit's power. Under the null, its `BETA` was 2.6 to 10 times nearer the pooled one than the weighted mean was.
Cochran's Q is unchanged, and conservative. A file's p-values are not used, since rounding and genomic control would pass for skewness. So a file without `CHISQ` was as bold as its own Wald test, which [a later change](meta-of-rare-traits.md) mended.

The same benchmark then gave these rows for `meta`. Those of the quantitative trait did not change. The times below are from before this change.

| null | strata | at 1e-2 | at 1e-3 | at 1e-4 |
|---|---|---|---|---|
| 10% cases | sex | 0.96 | 1.11 | 0.81 |
| 10% cases | age:50,60 | 0.95 | 1.06 | 0.77 |
| 1% cases | sex | 0.94 | 1.00 | 1.19 |
| 1% cases | age:50,60 | 0.94 | 0.98 | 1.16 |

## Time and memory

`bench/strata.py size` ran each command three times on nine million variants, with compressed output, on a machine that was busy with other work.

| command | seconds | CPU seconds | MiB |
|---|---|---|---|
| `compare` of two strata | 24–32 | 51 | 430 |
| `meta` of two scans and a gzipped REGENIE file | 25–44 | 44 | 660 |
| the same with a shuffled file that has only IDs, and a report | 58–68 | 80 | 750 |

## Users' files

The headers of REGENIE and METAL were read from their sources, and SAIGE's from published outputs. plink2's own output is in the tests. Neither Debian nor conda-forge has REGENIE.
About 140 respelt copies of a results file and a published table found two silent losses, both of rows whose allele was no longer a base. Those now get a notice. Chromosomes written as `1.0` were refused, and are now read.
