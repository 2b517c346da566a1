# Weighing each site's information

## The problem

0.3.0 weighed a site by a variant's calls and by its minor alleles. Neither is its part in the row. So [noise](bugs/noise-hides-founder-variant.md), [conditioning](bugs/conditioned-row-is-one-sites.md),
[holders with few cases](bugs/row-dominated-where-sites-lack-variant.md) and [subtracting a group](bugs/dominated-row-by-subtraction.md) each gave rows that were nearly one site's own.

## The rule

A site's information is its rounded weight in the trait, times the variance that its site covariates and the conditioning variants leave of its dosages. The limits of the share check apply to it:
none over 90%, and three over 0.5%. They also apply to the counts of either allele, which protects `ALT_FREQ`. Variance alone would pass a site at which nearly everybody is a carrier. The same code weighs conditioning variants, each genotype of `--coding`,
and the cases and controls of `--case-freq`. It comes before any exact sum of the variant. `are_calls_spread`, `are_alleles_spread` and `MaxOdds` are deleted.

The admission records which sites have consented to dominating a scan, and the plan repeats that. Those sites, and those with `allow_founder_variants`, never object.

The workers get the variances in the pass that already counts the calls, from two more planes and one more column for each site covariate. A linear scan gets them in its first read.
Only `--coding` decodes its records once more than before.

## Options

| option | why not |
|---|---|
| Open the exact total | For a row that fails it is nearly one site's. And a few traits' totals are linear equations in the sites' variances. |
| Blur once, by a factor of ½ to 1 | Verdicts from 82% on would depend on a site's secret, so neither the oracle nor a rerun under a new key could repeat them. Scans would need consent from 80%. |
| Key the blur by the variant alone | Several traits would give each site's blurred variance, and two close scans then its exact change. It is keyed by the term too. Averaging many scans narrows it, but 0.3.0 opened such a variant's exact sum. |
| Weigh sites in each set that supplies a covariate | One large site among three suppliers would cost every row, with no hold to ask for its consent. Only sites see those totals. |
| Give small sites fractions of a vote | The total would show a lone small site's variance at every variant. |
| Use `Work::CrossProducts` | It is another pass over the genotypes, in float64. |

So totals are opened in up to three stages, with a blur of ½, of 1/64 and of none, and only while the verdict is in doubt. Within about 2% of a limit the sites do see an exact total.

## Cost

These are the further rows withheld from scans of `height`, `disease` and `rare_disease`, on synthetic consortia under the default policy. The old rules for a dominant site withheld none, and no scan was held.
The synthetic data have no founder population, so a real consortium with one will lose more.

| consortium | variants | by this rule | by [the new carrier filter](bugs/carrier-total-shows-one-site.md) |
|---|---|---|---|
| the demo's: 14 sites in two groups, 20,000 people | 3,000 | 5, 4, 3 | 0 |
| `diverse`, 100,000 people | 1,500 | 0 | 0 |
| six sites, 6,000 people | 3,000 | 0 | 3, 2, 3 |
| three sites, 6,000 people | 3,000 | 0, 0, 3 | 0 |

`bench/week.py 'week diverse own' --people 200000 --variants 1024 --turns 2 --threads 1` gave this, on a very busy machine:

| | before | after |
|---|---|---|
| bytes that a site uploads for a row | 58 | 76 |
| ns of CPU for a dosage | 12.2 | 11.9 |
| CPU seconds of the first job | 42 | 46 |
| the largest worker's memory, in MB | 558 | 597 |

Both programs were built without link-time optimisation, which nearly doubles the time for a dosage. So a rise of some percent in a release build would not show here.
