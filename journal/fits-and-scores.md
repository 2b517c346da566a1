# Fits without a variant, and registered scores

## A fit

| option | why not, or why |
|---|---|
| A new job, whose table the sites sign | It would repeat the admission, the null fit and the record, and each would need attacking again. |
| **A scan of no variants, whose table is read from the signed plan** | The plan holds the coefficients, the whitened basis and the loss, so the table takes no round. Queues, holds, studies and restarts work as for any scan. |

So every complete scan without offsets has a table too, also one of an earlier release. A status needed `dry_run`, because no variants used to mean a dry run.

The one new total is a Cox model's loss without any covariate. The sites had added their losses as differences from it, so the first version wrote 166.66 where statsmodels had −9926.32.

The AUC is the one that the odds ratio implies for a normal score. The usual Φ(β/√2) takes the variance within cases and controls for one, and was 0.005 too high with a third of the people cases, which the test caught. The formula now takes out the variance between them.

## A score

Weights that are one person's genotypes make that person's score extreme, and a scan of it then shows their rare variants. Ranking does not help, since two ranked scores can be subtracted. So the defence is where weights come from.

| rule | what it prevents |
|---|---|
| The charter names the digest, and a request only the name. | An analyst choosing weights. |
| `score check` prepares the weights again, offline, from the public file and the scan's signed rows. | Whoever prepares them doing so, or leaving out the variants that disagree with one person. The first version compared only the weights that were there. |
| `prepare` refuses a scan that is partial, conditioned or coded. | Choosing the variants, and so the weights' pattern, through the scan. |
| Variants need an estimate and a frequency of 1%. | A fit, less the published rows, being a withheld row. |
| The frequencies are in the file, and a missing call adds nothing. | One person's score depending on the others, so that a withdrawal would change them all. |
| A score is no filter, stratum, label, time or part of a formula. | Whoever has a genome knows its score to the last digit. Two bounds around it differ in that person alone, so a hold would show that they take part. |
| The sites compare the digests in each scan. | A fit of two editions' weights while an amendment spreads. |

A site computes a score once for its genotypes, with the same bits on any processor, and keeps it in a file whose loss costs only time.

## The attack

Somebody who had not written it registered a score of one variant, of which the PGS Catalog has several. A near copy of that variant differed from it in one person. `--condition` gave the copy no row, but the score as a covariate gave that person's residual to six digits, and the score as the trait gave the two variants' linkage.
The first fix refused a score in any request that had variants. That cost the scans which adjust for a score, and a second attack [did as well within fits](bugs/score-shows-withheld-variant.md).

## The rules for using a score

| rule | what it prevents |
|---|---|
| A score stands alone, ranked or in deciles. | A square gives a variant's homozygotes, a logarithm its carriers, and a product one stratum of it. Allowing products for scores of many variants would need the last two rules within every level of the other factor. |
| Ranks need ten variants. | The ranks of one variant are another coding of it. A limit on a variant's share would refuse the deciles of a score for Alzheimer's disease. |
| A scan has one score, no `--condition`, and no variant with over a tenth of the score's variance. | The first attack. Two scans with different scores still give a variant's product with their difference, which is linkage and has no trait in it. |
| The scan's people leave no variant of the score withheld, or ten with ten carriers at three sites. | The fit, less the published rows, being a withheld row or one person's trait. |
| Nobody or ten people lack a call. | The same difference being one person's trait, since a score and a row fill differently. |

The last two must come before the null fit, which opens the score's totals, so they cannot use the scan's own gate. They use a conditioning variant's, on sums that the workers return for 32,768 variants at a time.
We tried to argue that a large score needs no such test, since the rows' rounding would hide one variant. It does not: a million rows leave an error of only a few percent of one row.

## Time

Computing a score decodes each of its variants once, and so do the rules, for each set of people. A site keeps those counts, so the fits of a PheWAS with the same people share them.

`bench/gene_costs.py scores` gave these milliseconds of all nodes' CPU for each variant, in single runs on a machine with a load of over 100. A fit without a score took 1.1 and 1.6 s.

| people | first use | other people | the same people |
|---|---|---|---|
| 62,000, with 3,268 variants | 0.13 | 0.12 | 0.01 |
| 620,000, with 4,750 | 0.97 | 0.71 | within the noise of 0.3 |

By proportion a score of a million variants takes about 16 core-minutes at first, and 12 for each further set of people. That is the rules' main cost to a PheWAS whose traits have different people.

## Checks

Linear, logistic and Cox fits equal statsmodels' within 1e-6, Mendelian randomisation equals two-stage least squares, and a score's fit equals that of `plink2 --score`. plink2's `center` gives a missing call its uncentred mean, so the test leaves that option out.

A score of over 2,000 variants in mixed formats also equals the oracle's, although a worker is killed while the site computes it.

Of the 26 files in the tests of the PGS Catalog's own Python package, 15 were read. The other 11 were refused with their cause: they are not additive, lack positions, are cut short, or are no scoring file.
Of 62 ways to save a scoring file again, none was misread. One was refused with a wrong cause, a chromosome written `2.0`, and is now read.

`bench/null_fits.py` fits a score to traits that do not depend on it, in 8,000 people at five sites, under the default policy.

| model | tests | mean chi-square | p below 0.05 | Kolmogorov-Smirnov p |
|---|---|---|---|---|
| linear | 200 | 0.98 | 4.0% | 0.99 |
| logistic | 200 | 1.08 | 5.5% | 0.45 |
| Cox | 200 | 1.11 | 6.0% | 0.52 |
| Mendelian randomisation, with a confounder | 200 | 0.99 | 4.5% | 0.72 |

A mean's standard error is 0.10. The first 600 fits were one study, which took 38 s on a busy machine. Each randomisation after them took about 5 s, since it is admitted alone against that history.

## What remains

- [Two scores can differ in one withheld variant](bugs/score-shows-withheld-variant.md).
- A PheWAS of a ranked score can be held, since `rint` gives another column for each trait's people. In a newcomer's trial that held 6 of 18 fits. Four more were held by the rule on correlated traits, although a fit has no rows. With the score unranked, 8 of the 18 were still held. In a smaller trial of 12 traits, the same three were held for their people whether or not the score was ranked.
- Weights that were trained in the consortium have no public file, so a site can only trust whoever trained them.
- A site that lacks many of a score's variants has a score of less variance, and nothing says so beyond the freeze's warning.
- The exact AUC needs ranks across the sites.
