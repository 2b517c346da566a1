# A scan with `--masks` never completes after an unrelated withdrawal

**Status.** Fixed.

**Found by.** An outside test of withdrawals and edits.

**How it showed.** Somebody withdrew whom the scan left out, or a principal component was corrected before a restart. All rows were published,
but the masks were declined until the site timeout, with "its files have just changed". No resume helped.

**Cause.** The masks' job repeats its units' fits, and always asked for the planes that the plan pins. It turned their loss into a plain
decline, which is right only for a plan that is not yet published.

**Fix.** The job says whether it takes the scan's own planes, and the coordinator switches it as it does a batch. That switch now matches on every kind of job.

**Cost.** After such a change, each part of the masks is declined once before it runs.

**Test.** `test_masks_are_fitted_after_somebody_withdraws_whom_the_scan_leaves_out`.
