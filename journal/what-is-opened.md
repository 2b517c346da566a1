# What the shared pass and studies open

Somebody who wrote neither read both for promise 3, and then measured them. One leak was found and fixed, in studies.

## Studies

**Repeating a command signed what nobody had seen.** `study approve` and `consent --study` deleted the saved listing when they had signed, even if they then
refused some holds. The same command again found no listing, and signed all that waited. In a test, a scan that was approved for the pair check and then held for
an outlier ran after a second `study approve`, though no status had shown that hold. A listing now stays until the next one.

Somebody who has never listed a hold of the study still signs what waits, as with `scan approve`. A status is the coordinator's word, and the cause that the sites
signed is printed only after the approval.

The share check weighs the clean columns of a scan that outliers hold. A dry run with those columns alone opens the same rounded weights, so we saw no new way in.

## Differences between a row's rounds

A site can move one round's pooled polynomial to the next round's point, and subtract. What is left is the sum of the sites' errors in the earlier read, and both
rounds' rounding. [A patch](../experiments/series-differences/trace.patch) logs each site's polynomials before they are rounded, from the earlier and the later read.
An error is *one site's* if that site has over 90% of the squares in any term. There were 14 sites, three common and two rare traits, and the default policy.

| percent of rows | `borealis`, own and shared PCs | `diverse`, own and shared PCs | `diverse`, own PCs |
|---|---|---|---|
| people; rows | 620,000; 20,303 | 620,000; 20,278 | 40,000; 73,910 |
| one site alone reads again after the aim | 3.0 and 3.8 | 2.5 and 4.3 | 0.5 |
| one site alone had kept its first read when the verdict failed | 0.01 and 0 | 0.01 and 0.01 | 0.2 |
| aim less series is one site's | 0.2 and 0.2 | 0.9 and 0.9 | 4.3 |
| second series less first is one site's | 0.09 and 0.03 | 0.5 and 0.4 | 10.5 |

**A site's own choice shows nothing here.** We expected the lone site to stand out. In 3,102 rows where it alone read again, it had at most 3% of a term, under the aim's
coarse rounding. In 164 where it alone had not, it had at most 13%. It keeps a read only when its error is small.

**The one-site errors come from rows that every site reads again.** These are rare variants, with a median `SE` of 0.5 to 1, where one site's carriers have most of the high powers.
The threat model had said that this error is within the tolerance, which holds only for a row that passes. In `BETA` its median was 3e-7 to 2e-6, and its largest 1.2.

The likelihood is linear in the trait and that term is not approximated, so the error should depend on dosages, covariates and fitted risks alone. Yet its rank correlation with the site's score at
the pooled point was 0.13 over 6,121 rows, and 0.23 and 0.41 over 62 and 36. We think that both follow the carriers' expected cases, but holding `BETA`'s quartile fixed did not remove it.
With the site's variance of dosage it was under 0.1. Nobody is told which rows these are, or whose error it is, so we listed it and left it. Only a fresh read's noise that grew with
the error would hide it, and that would cost rounds. It has not been tried. `--full-newton` approximates nothing, so its rounds have no such error.

## The switch to a scan's own planes

Three scans of one sex ran undisturbed, and again with somebody of the other sex withdrawing after the plan. We compared the score and the information.

| percent of rows whose difference is one site's | 620,000 people | 40,000 |
|---|---|---|
| a quantitative trait | 0.1 | 0.02 |
| aims | 0 | 0 |
| first series | 1.6 | 0.4 |

That error's median was about 5e-7 in `BETA`, and its rank correlation with the site's score under 0.1.

## What held

- **The carriers' shortcut** gave the count over all samples in 3,000 random sites with batches, missing calls and up to twelve covariates. That is now a test.
- **The same bits.** Five scans of 200,000 people ran together, and then alone on a third of the variants, on 35 and on one. All 153,692 polynomials that a site computed again had the same bits.
- **Narrow fields,** by reading: each is added modulo its own width, a resend is a new round with new masks, and widths follow from forecasts and checked totals alone.
- **A reused null fit,** by reading: its key has the whole analysis, the columns, the genotypes, the site set and the charter. **The screening round** opens a sum of the pair check's totals.
- **`--info` still opens the sum of squared dosages.** With hard calls that gives the pooled number of homozygotes, which the threat model now says.
