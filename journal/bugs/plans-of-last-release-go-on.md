# A scan that 0.5.0 had begun went on without the new checks

**Status.** Fixed. No release had it.

**Found by.** An outside test of the upgrade, in which a resumed scan published 17,952 rows with one site's reversed trait. A new scan of it fails.

**Cause.** The formats of plans and admissions had not been raised with the fixes of the checks.

**Fix.** Both are raised. A search for signals still follows the offsets of a scan of 0.5.0, since it now asks only for the same definition of the fit.

**Cost.** A scan that is unfinished at the upgrade must be submitted again.

**Test.** `test_unfinished_scans_end_and_finished_ones_stay`, on a consortium that 0.5.0 wrote.
