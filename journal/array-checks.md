# Checking an array before it is imputed

## The problem

An imputed store has no missing calls and matches the variant list perfectly, so no check of the store can see a fault of the array.
In prototype trials, one megabase on the other strand reversed the signs of 896 of its 2,698 variants, REF and ALT written over
the major and minor alleles took a hit from `LOG10P` 20.3 to 0.5, and cases on a sparser array gave a null trait 124 hits among
1,771 rows. All three scans ended without a notice.

## The design

- **Read first, decide afterwards.** The array used to be judged record by record. Now every marker's match and counts stay in memory
  and its calls go to the scratch file, so that a check can look at its neighbours, at the whole array, and at the vote on allele order.
- **Leave out and warn, instead of stopping.** A marker that is left out is imputed, so doubting a good one costs little, and one
  site's array does not hold up a consortium. The stops that existed remain, for a wrong build or for over 2% of markers flipped.
- **The site's own differences are the yardstick.** A fixed limit of 0.2 on the difference in frequency would remove many markers of
  a site of distant ancestry. An outlier must also be nine times the median difference, after the arcsine transformation.
- **Overwritten alleles are found by their pattern,** because a single marker near one half shows nothing: the panel's ALT is then never
  the array's major allele. They are not turned back, since frequency cannot say which markers between 0.4 and 0.6 were exchanged.
- **Batches are found by who is missing, and not by how many.** A batch of 5% of the people leaves a call rate of 95%.
- **The gateway checks the array itself,** although each worker does the same to choose its markers. That costs one more reading of the
  array. In return the warnings are in the store's first checkpoint, and a refused array fails at the gateway, with its message.
- **The freeze lists the models in use.** The provenance used to repeat the charter, whatever the stores held.

## What it was tried on

| data | result |
|---|---|
| 202 Europeans of the 1000 Genomes Project against a panel of 299 others, and mosaics of five of their haplotypes at a time | no warning |
| ten faults planted in mosaics of those people | each gave its own warning, and no other |
| 20 random subsets of another split, with 10 to 100 people and all or half of the markers | no marker left out |
| 20 such subsets of 300 simulated Africans, against a simulated panel of 1,000 Europeans | no marker left out |

No real array of a whole genome was at hand. The limits for gaps in particular may need changing where real arrays avoid repeats.

## What failed

The old rule for A/T and C/G markers, a frequency that mirrors the panel's, reported a strand flip in 7 of the simulated Africans' 1,240
markers. Drift mirrors other markers just as often, so those now serve as the control, and none is reported.

## What is not covered

- The parts of a chromosome without markers are reported, and not corrected. Males written `0|1` cost the site its X.
- Once Beagle has filled in the missing calls, batches cannot be seen.
- A second release is not recognised if its chromosome is both renamed and lifted to another build.
