# One subtraction check for every kind of near copy

## The problem

Release 0.4.0 had five rules on values: for versions of a trait, for those among the people who have calls, for the people whom two versions share, for cases and controls,
and for multiples of one trait in other people. Each answered one attack. Thirteen fixed bugs and seven open ones had the same cause, a combination of columns that no rule examined.

To see how far that went, we drew 400 attacks at random. Each plants one person's or one site's difference, and disguises it by strata, other units, a sum, a covariate, Y or a batch.
139 of them passed. The rules also compared each new trait with every earlier one in full, which was most of an admission's time.

## The rule

Each site regresses a new column on all earlier ones. Its own coefficients leave it no more than any common ones can, so a column that passes with something left at three sites is safe from every exact subtraction of the columns that were fitted together.
A site that finds the column explained proposes its combination, and all sites subtract that, because sites that each have nothing left may need different combinations.
[The manual](../docs/disclosure.md#subtraction) has the test of what is left. The argument is for exact cancellation, and the thresholds for approximate cancellation are judgement.

| decision | reason |
|---|---|
| A column is judged only if some site finds over half of it explained | Otherwise the remainder is about the column itself, which the outlier and share checks have judged. Unrelated traits then cost two rounds, and a lopsided batch holds nothing by itself |
| Terms are cut into volumes of a quarter of a site's people | With as many terms as people, a site fits anything by chance |
| A coefficient other than 1 or -1 is opened only as a mean over three sites, and if nobody's leverage exceeds a tenth | It could otherwise be a person's value |
| Only a plain trait's remainder is weighed by its squares. Sets, covariates and hazards need three sites | By reasoning, a square of age or a hazard has nearly all its remainder at the site with the widest range |
| A remainder that lies within an approved difference of the analysed people passes | It would otherwise need a second approval for the same people |
| A failing class of variants holds the scan | Only sets of holders can withhold rows. The shares are not weighed if one site has nearly all the people with calls, since the rules for rows judge that |
| A lost term is left to the rules for versions | Counting one person for it, as those do, held an unrelated trait after a rebuild of a history of 0.1.0. Digests still show a copy of a column that a rebuild has erased |
| A hold that needs consent names the remainder by a pair of columns | Approvals and consents then keep their stored form, and those of earlier releases still apply |
| Conditioning variants are no terms | They have rules of their own, which count carriers. We did not measure what including them would do to stepwise searches |
| The scans of some privacy groups are compared among those groups' people too | The last scan may run without the sites that differ |

## Covariates

Thirteen unregistered covariates, each cut to every scan's people, give a site thirteen terms for the people by whom two scans differ, which cancel a dozen of them by chance.
In a prototype that took an ordinary week from 8 holds to 14. The plan was to enter each covariate whole at its first use, as a registered one is.

We did not, for two reasons. A whole covariate hides the case in which it and a trait are both scanned in men only. And new entries would have met the cut ones of earlier releases in the pair check.
Instead a use is a term only if it shares under 60% of its people with each earlier use, so everyone, men and women are all terms, and the same people less a few are not.
Our first rule dropped any use whose people were mostly among an earlier one's. That dropped the strata too, and left `a_covariate_does_not_differ_in_one_person_of_a_cohort_of_women` failing.
The regression on the columns of the same people stays, since it alone has every use, and each registered covariate within a stratum.

## What went wrong on the way

A site's exact combination can hide the plain one. Two scans differed by one site, and by one case at each other site. Those sites each proposed the trait less their one person, written as a difference of two sets.
At the exposed site that left all its controls, which other sites' controls then hid. The older rule's test caught this when that rule was deleted.
Each proposal is now also tried without its sets, and the nearest column by itself.

Three holds protected nobody, and tests of the programs found them.
A power of age was held because what age left of it passed for rounding at all sites but two, which had hardly more. Such a remainder must now fail by its shares too.
A Cox model's residuals asked for a second approval of the one case by whom its events differed. And a scan whose own columns leave each other to one site was held, only to be refused after its approval.

A trait that lacks just two people at each of five sites can now be held, because a shift cancels those whose values are close. We tried counting one more person at such a site, and the same scan was still held.

## The attack, and why the older rules stay

We deleted the five rules on a branch, on which the crate's tests passed, and a second model attacked those programs. Release 0.4.0 holds each of these, and the branch did not.

| attack | cause | rule that holds it |
|---|---|---|
| Two earlier scans each equal the new column at some sites, and are noise at the others. It gave one person, or one site | Each site names only its copy, and has nothing left. "No more than any common combination" proves nothing about a remainder of nobody | versions, controls |
| A sparse trait's multiple, where an earlier set differs in just the changed person | No coefficient is opened, and every site's own fit is exact | other people |
| One person differs by 0.015 deviations, and twelve a site by 0.00003 | That passes for rounding | versions |
| A class of variants in which 35 people a site have calls | No site is large enough to fit anything | versions among those with calls |
| A disease, its controls and everyone lie in three volumes, at sites of 120 | Only two volumes are fitted at once | controls |

So the check runs beside those rules. The first attack also defeats it where it alone applies, which is [an open bug](bugs/copies-hide-the-nearest-column.md).
Holding every column of which each site has nothing left by another combination is no fix, since that describes a stratum of whole sites.

The attacker also saw that a site's own coefficients, which we first opened under its name, are its exact mean and deviation if it has standardised a trait.
They are now rounded, and opened only as a mean over three sites or more.

## What it costs

These are single runs of the example `workload` under `standard`, with 14 sites, on a busy machine. "Before" is the same release without this check.

| scans | people | held before | held now | rounds of the last job, before and now |
|---|---|---|---|---|
| 150 in weeks | 5,000 | 4 | 5 | 31, 43 |
| 150 in weeks, `awkward` | 30,000 | 18 | 18 | 34, 44 |
| 900 in studies, unapproved | 30,000 | 35 | 36 | 43, 55 |

We have not found the cause of the two further holds. The last run took 212 CPU seconds before and 176 now, for all sites together, because two binary traits are now compared by counting bits.
The "now" runs also have the comparison of correlated scans, which was added at the same time. 2,500 traits of 620,000 people have not been measured.

In the paper's benchmark, with seed 7351 and in the plan's order, 30 of 78 scans were held. The subtraction check was named in three of those holds, and the share check held each of them too.
In reverse order it alone was named for one scan, which the rule for controls holds in the plan's order.

## What it leaves

[The threat model](../docs/threat-model.md#what-the-rules-miss) lists it. The figures for noise and for long histories are the prototype's.
A column that is exactly a combination of earlier ones does not inherit the rows that they withheld for their sets of holders.

Leverage in the pooled span of all columns is the only complete rule that we know, but it opens their exact products, whose small cells are records.
Leaving a few secret people out of each scan needs no history, but nobody could reproduce a row, and in a model the allele counts of many scans gave those people's rare variants.
