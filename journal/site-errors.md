# Finding one site's error without seeing its data

**The problem.** A trait with the wrong sign, or A/T SNPs on the other strand, at one site weakened every result, and the scan ended
"complete" with no notice. In prototype figures, a wrong sign turned 208 hits into 99. A check must compare the site with the others, let only a
verdict out, and not mistake a distant ancestry for an error. [The guide](../docs/quality-control.md) says what the checks are.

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
The tests passed all the same. We saw it in the rendered report, where a slope was 0.39, and a run over many seeds then gave a false
"different people". The score is now divided by the ratio of its variance to the sum of its terms' variances.

