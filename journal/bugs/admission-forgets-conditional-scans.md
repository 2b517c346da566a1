# A site that recomputes its sets of people loses those of conditional scans

**Status.** Open.

**Found by.** An outside test of analyses while the data change.

**How it showed.** One person had no sex. Everyone was scanned, and women only with `--condition`, so men were held. Once all sites had imported their samples in another order, men ran unheld.
With three such people at three sites, it was enough that one site reordered its samples, deleted a withdrawn person, or lost its disk.

**Cause.** By the code, stored sets are keyed by a digest that includes the samples' order, and `update_span` recomputes those that it lacks. That needs the earlier scans' conditioning dosages,
which an admission does not fetch. The error is dropped, and the set then [counts as far from every other](lost-set-counts-as-far.md).

**Fix.** None yet. Who is analysed could be computed without the variant's column, unless the recipe has separations.

**Test.** `test_reordered_samples_do_not_erase_the_people_of_a_conditional_scan` is expected to fail.
