# A site that recomputes its sets of people loses those of conditional scans

**Status.** Fixed.

**Found by.** An outside test of analyses while the data change.

**How it showed.** One person had no sex. Everyone was scanned, and women only with `--condition`, so men were held. Once all sites had imported their samples in another order, men ran unheld.
With three such people at three sites, it was enough that one site reordered its samples, deleted a withdrawn person, or lost its disk.

**Cause.** By the code, stored sets are keyed by a digest that includes the samples' order, and `update_span` recomputes those that it lacks. That needs the earlier scans' conditioning dosages,
which an admission does not fetch. The error is dropped, and the set then [counts as far from every other](lost-set-counts-as-far.md).

**Fix.** Stored columns are converted to the new order of samples. A site that has lost them computes an earlier scan's other columns without its conditioning variants,
unless the scan left out separated people. Whatever it cannot restore [holds the new set](lost-set-counts-as-far.md).

A column that loses somebody in the conversion counts as lost until a rebuild accepts what is left. We did not keep it under its old digest, since an import with other sample ids would then turn every set into nobody.

**Cost.** A site that deletes samples should consent to a rebuild.

**Test.** `test_reordered_samples_do_not_erase_the_people_of_a_conditional_scan`, and `stored_sets_outlast_reordered_and_deleted_samples` in `crates/disclosure`.
