# Two scans can still differ in a few people at variants that others lack

**Status.** Open.

**Found by.** An outside test of [the rule for batches](one-person-of-a-batch.md).

**How it showed.** A disease was scanned in everyone, and then a level in its male controls but one. That gave the man's Y at 100 of 100 variants.
So did a scan without one person and a plate of 96 at each site of 5,000, at the variants that the plates lacked, if 3% of calls were missing by chance.

**Cause.** Cases and controls were compared among everyone only. Two variants had one pattern only if they shared half of their missing calls. And if only whole sites lack a variant before Y, the scans need only differ at three that carry it.

**Fix.** Cases and controls are now compared in each class of variants too, in the same rounds as among everyone. The distance check holds such a scan, and it runs at once without those variants.

Each site also joins variants whose gaps overlap far more than chance explains. That test alone would reduce two batches that share a plate to that plate, so it has a second list, which counts only for the variants that the first does not explain.
A batch whose people are fewer than the scatter of the overlap by chance still goes unseen. So does one that lacks a single variant, since a pattern must recur.

Holding scans for whole sites' gaps was built and undone, since it held 4 and 9 of ten plain scans. The later scan now withholds those rows instead: the sites count the differing people for each of the census's sets of holders, and the plan lists the sets that fail.
That covers pairs of analysed sets, and [versions of a trait](values-among-people-with-calls.md). Controls and combinations are counted by [the subtraction check](../subtraction.md), which `test_a_row_does_not_lack_three_controls_where_two_sites_lack_the_variant` shows.

**Cost.** See [the measurements](../unknown-means-held.md#people-with-calls-and-rescaled-traits). A freeze compares each variant's gaps with up to 64 patterns instead of 32.
If some site lacks a variant, an admission takes one more round, and three if it nearly repeats a set at three sites. The rule for holders holds no scan. How many rows it withholds in a real consortium was not measured.

**Test.** `test_only_the_rows_of_holders_that_differ_in_a_few_people_are_withheld`, `tests/known_issues/test_missing_calls.py`, and `controls_are_also_compared_among_the_people_who_have_calls` in `crates/disclosure`.

The refusal to condition on a variant that is withheld for this reason used to name only too few carriers. It now names both causes.

## Known issue: One person's data, rank 40

**Two scans can still differ in a few people at variants that others lack.** A batch goes unseen if it lacks only one variant, or is much smaller than the gaps of chance. 

**Meanwhile.** Have each site `exclude` the variants that many of its people lack.

**Shown by.** `test_chance_does_not_hide_a_batch_of_four_at_each_site`, `test_a_batch_that_lacks_a_single_variant_is_found`
