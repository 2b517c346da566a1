# A hold on `rint(PC1)` advises `rint()`

**Status.** Fixed.

**Found by.** A newcomer's trial, in the [unreleased work](../../experiments/unreleased-work/README.md) that
followed 0.2.0.

**How it showed.** The outlier check held a scan for a ranked covariate at a small site, and advised ranking it.

**Cause.** The advice did not depend on the column. The largest of under about 15 normal scores supplies over a
quarter of their variance.

**Fix.** For ranked columns the hold says why ranks fail, and advises more people or leaving the column out.

**Cost.** None.

**Test.** `a_hold_for_outliers_suggests_ranks_only_for_a_column_that_is_not_ranked`.
