# Filling missing dosages with each site's own mean

## The problem

The mean of all sites [gave false hits](bugs/pooled-fill-false-hits.md) where a site of another ancestry lacked calls in its cases. With site intercepts, a missing dosage now takes its own site's mean, and a site without a call has 0.

The danger is a total of the filled dosages. Less the total of the calls, which `ALT_FREQ` gives, it is the sum of each site's mean times its missing calls. If one site alone lacks calls, that is its allele frequency.

## The tested variant

A column was already `dosage - mean`, with zero for a missing call. A site now puts its own mean there, and its intercept absorbs the shift. So no kernel's arithmetic changed, and a missing call adds nothing to any total.

- The pooled mean still sets every guess, unit and bound on which the sites must agree. It is a field of its own, and the task's field is called `fill`, so that the two are not confused.
- A variant without missing calls keeps the pooled mean, and so its bits, unless the scan is conditioned. Always using the site's own would be simpler, and would let a worker finish its first read before any round. That is left to the work on speed.
- A site's mean can be far above the pooled one, as with three calls that are all carriers. The bounds on its rounding, and on the length of a halved column, use only that its square times the calls is at most twice the site's dosages.
- That bound alone cost an estimate in the tests, of a variant with faint dosages and an SE of 3e7. The projection opens the sum of squares, which includes that between the sites' means, and so gives a closer one. A fill's rounding also matters only by the site's share of missing calls. So where the bound fails, the sites now vote on that share, and no longer on whether they lack any call.
- The last digits of an exact coding are now found locally, so their round is empty. The vote no longer asks the workers for their counts again.
- R² is measured against the calls' variation about their pooled mean, which is the total that `--info` opens. The variation of the filled column would differ from that by one site's term. So the limit of 1e-10 for `COLLINEAR` can be off by the ratio of the two.

## Conditioning variants

The null fit opens each covariate's total and sum of squares.

| option | what it opens |
|---|---|
| the filled dosages as they are | the total gives a lone site's mean |
| each site shifts its column to keep its old total | the sum of squares, less that of `--info`, gives the square of that mean's distance from the pooled one |
| **every site centres its column** | a total of zero, and the sum of squares within sites |

The plan then holds no pooled means. That also tells a site which fill an earlier scan in its history had, with no new field. An exact coding recovers the codes from the centred values, by counting from the least.

## Frequencies in cases and controls

These two columns and `ALT_FREQ` give the total of the filled dosages by their very definition, to about an allele for each site. With 600 missing calls at one site, that is its frequency to about 0.001.

We could have kept the pooled fill in these columns, or derived the controls' from the pooled mean as before. Neither is the definition. Instead they are `NA` if any site fills a dosage and the sites' numbers of fills fail the rule for shares: none over 90%, and three over 0.5%.
That is the standard by which `ALT_FREQ` itself is published. A consortium in which one site alone has missing calls loses these columns at most of that site's variants.

The first version allowed up to nine fills at one site, taking the rounding to whole alleles for enough of a blur. A second reader then got that site's frequency to 0.035 from one scan, with a correlation of 0.95 to its deviation from `ALT_FREQ`, and 0.73 with three fills. So any fill now counts.
A site with 83% of the fills passes the rule for shares, and its frequency came out to 0.002.

The same reader's own fit agreed with 46 scans to 1.0e-7. They covered linear, logistic and Cox models, 0.8% cases, X, codings, conditioning and site covariates.

## Naming the definition

A plan's format is signed, and already decides whether a scan may go on. So the definition follows from it, by one table in `definition.rs`. The ledger's event repeats it, so that a list of scans need not read every plan.
A conditional scan's request names its source's definition, and the sites refuse any but the present one.

## The cost

We timed the workers' CPU for one logistic and one linear scan of 30,000 people at five sites, with 2,048 hard-called variants, of which 1,912 had missing calls. The machine was heavily loaded, and both programs were built with less optimisation than a release.
In four turns, the old fill took 1.21, 0.92, 1.14 and 1.09 s, and the new one 1.47, 0.90, 0.95 and 0.94 s. Any difference is within that noise.

## What remains

These follow from comparing two scans' exact results, and from the definition itself. The first was [shown on real programs](bugs/fill-shows-sites-frequency.md), and now needs that site's consent. The others are reasoned.

- A scan under definition 1, less the same scan under definition 2, depends only on the sites that have missing calls. If that is one site, the rows show how far its mean is from the pooled one. The same may hold for `--case-freq` with and without site intercepts, where the charter allows both.
- With `--x-males 0/1`, the fill is halved too. The products with sex under the two codings of X then differ by about the total of the filled dosages.
- With that coding, a site's mean times the indicator of males is part of its column. The rule for shares measures only the variation within each sex, and does not see that part.
