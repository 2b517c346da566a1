# Rows that depend on their own scan

## The problem

Release 0.4.0 was tried on a ten-site paper of 78 scans, which is now `bench/paper`. It withheld about 30% of the rows with a frequency of 1-5%, and which ones depended on
the order of the scans. The status blamed `min_carriers` for variants with thousands of carriers. Two rules caused most of the loss.

- `charter init` formed as many privacy groups as it could, and every row had to pass within each, in case a scan was ever reduced.
- If a scan differed from an earlier one at only some sites, three of those had to carry each variant. This held for any two traits, although only scans of correlated traits cancel a site's scores.

The second rule also stopped only accidents. A scan without one site and 5% of the others differs at every site, so the rule never applied, and the difference followed that site's scores.

## What was built

1. **One privacy group by default.** `--groups most` was added so that the earlier behaviour has a name, and the tests use it. With several groups every scan keeps the groups' rules,
   since a lost group cannot vote on the scan that leaves it out.
2. **Scans of correlated traits are compared on 1,024 variants** (`checks/dominance`). A site that dominates the difference at over 1% of them must consent.
3. **Each row names its rule,** and `cofit scan withheld` lists them.

## Comparing scans

**Which traits correlate.** The raw correlation is not enough: `y + age`, adjusted for age, has the rows of `y` and a correlation of 0.1 with it. So each site also correlates the residuals.
Exact correlations of 2,500 traits would read every earlier column and its covariates in each job. A uniform sample of people misses a rare disease's cases and a small stratum, so the sketches use
threshold sampling. That in turn compares two rare diseases by their controls alone, whose residuals both follow age, and a floor on the variance mends it. The sites open votes and no coefficient. One sure site is enough, since an
attacker could make the traits unrelated at the sites of another ancestry.

**Who differs.** Each pair is tested twice: by the people whom only one scan analyses, and by those together with the people whose values differ. A covariate that only one scan has makes all of a site's people differ.
The earlier row rule covered a trait or a site covariate that differs at three sites, so a test of the people alone would have been weaker.

**What is opened.** The rounds also run for dry runs and held scans, which leave no history, and an exact variance among a few people is their genotypes. Three ways were considered.

| way | why it lost or won |
|---|---|
| each site's overall variance, times its number of differing people | It reads nobody's genotypes, but counts a mixed site's Europeans as hiding an African variant. The earlier rule did not. |
| the mean of each person's cluster of similar people | It bounds what any number of probes can learn, but needs a clustering at each site, and misjudges batches. It was not built. |
| the true variance, with noise of two carriers in the total | It was chosen. A site that is also an analyst could average the noise away in dozens of logged scans, which the threat model says. |

**Who consents.** The pair check asks every site at which a pair differs, which here is often all of them. So such a pair has its own count of objectors, and only the exposed sites are asked.
A variant does not count if the scans would withhold its row anyway, or every founder population would be asked about every stratum.

**Sums of strata.** There are exponentially many. The sites complete a division greedily from each stratum, and test all its subsets up to six strata. Of larger divisions they test those that leave out at most two.

## Naming the rule

Release 0.4.0 gave four rules one name on purpose. "A privacy group has one carrying site" tells a variant with one analysed carrier from one with none, which answers whether a known genome is in a stratum.
A row therefore names such a rule only if three sites each have their third of the carriers. The rule for shared covariates moved behind the carrier filter, whose totals a scan without the covariate opens anyway.

## What remains

- A pair of scans that is designed for it gives a site's scores at up to 1% of the variants, and wherever under 20 of its carriers differ.
- Two sites that dominate a difference together are not asked, although each could subtract its own part.
- Traits are compared in pairs, so a sum of several, of which none correlates with the target by over 0.5, passes.
