# Finding one site's error without seeing its data

**The problem.** A trait with the wrong sign, or A/T SNPs on the other strand, at one site weakened every result, and the scan ended
"complete" with no notice. In prototype figures, a wrong sign turned 208 hits into 99. A check must compare the site with the others, let only a
verdict out, and not mistake a distant ancestry for an error. [The guide](../docs/quality-control.md) says what the checks are.

The strand is now also [checked at the freeze](bugs/palindromic-snps-flipped.md), by votes that open no frequency.

## What to compare with

These were rejected by argument, and not built:

- *Pooled frequencies at the freeze.* They would come before any scan, but subtracting a scan's `ALT_FREQ` from them gives the genotypes of
  the few people whom the scan leaves out.
- *A fixed panel of variants, fitted while planning.* It reveals sums outside the scan, costs a small scan each time, and among nine
  million variants a fixed few thousand hold few hits.
- *Rows that the coordinator picks from the ledger.* A coordinator could then choose the variants of a verdict.

Built: each gateway keeps the strongest hits and a fixed sample of frequencies from the rows that it signs anyway. It uses them only once it
has seen every autosomal row. Nothing new is revealed about any variant, and a scan pays one comparison for each row. The price is that
a gateway's memory is needed, so a restarted gateway asks another site, and if all have restarted the scan says that the checks were not made.

## Who is wrong

The pooled value is a bad reference, since a large site, or a unit that is a thousand times too small, dominates it, and every *other* site then
looks wrong. So sites vote, one vote each. For the unit we wanted the mean of the logarithms of the sites' spreads, which is one sum. But
with 14 sites and a factor of 1,000 it lies 1.6 times from the right value, next to the limit. A bisection for the median takes eight
more rounds, and runs only if some site is far from the pooled spread.

## Ancestry or error

No limit on a frequency difference separates them: the diverse preset's distant site has many variants near 0.9 where the others are at 0.2.
Drift puts more variants in the middle than all the way across, and a wrong allele does the opposite, so the check compares those two counts.

## A mistake

The first slope on the hits' score ignored linkage. Four linked hits count one effect four times, so a clean site's slope was far below one.
The tests passed all the same, but a run over many seeds gave a false "different people". The score is now divided by the ratio of its
variance to the sum of its terms' variances.

At first the checks gave up as soon as a site was away. A gateway that restarted during a scan's last batches then cost the scan its checks
in two of four tries, so they now wait ten seconds.

## False alarms and power

`bench/site_errors.py` ran real clusters on `--preset diverse`, with the error at each site in turn. Clean data were scanned for six traits, with
joint PCs, with each site's own, and with no covariates.

| | 3 sites, 6,000 people, 600 variants | 6 sites, 20,000 people, 2,000 variants |
|---|---|---|
| clean scans with a verdict | 0 of 432 | 0 of 324 |
| scans with an error that named a clean site | 0 of 264 | 0 of 198 |
| height negated; 10% cases exchanged; inches | each 24 of 24 | each 18 of 18 |
| standardised height negated | 12 of 24 | 15 of 18 |
| 50% cases exchanged | 11 of 24 | 15 of 18 |
| shuffled people, seen in height | 4 of 24 | 16 of 18 |
| the same, in a trait with 10% cases | 0 of 24 | 0 of 18 |
| A/T and C/G SNPs on the other strand | 24 of 24 | 18 of 18 |
| the minor allele counted as ALT | 22 of 24 | 18 of 18 |
| a quarter of the calls missing; lost heterozygotes | each 24 of 24 | each 18 of 18 |

With only the wider pair of frequency bands, the two rows for alleles at three sites were 16 and 3 of 24. The narrower pair was added after
seeing that, and measured on the same seeds. The checks by effects need strong hits, so they are weak in consortia this small; they were
not measured at full size. The two real cohorts in the tests, each split into six sites, get no verdict, but both are of mostly European ancestry.

