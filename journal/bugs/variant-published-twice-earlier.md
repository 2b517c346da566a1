# A scan in which 0.2.0 published a variant twice does not export

**Status.** Open.

**Found by.** An outside test of the ledger.

**How it showed.** After [a damaged claim](damaged-claim-publishes-twice.md), the export of that scan fails.

**Cause.** A client rejects a second row for a variant, because a coordinator could otherwise choose between
them.

**Fix.** None. No new scan can get such a row, and backups and repairs accept it.

If the two rows differ, no export with one row for each variant is right. The sites signed both, and both were published, so choosing one changes what a reader of the other
was told. Taking the first is no way out: the sites do not sign a batch's place in the ledger, so a coordinator could have a variant fitted on several site sets and choose
among the results. Equal rows could be merged safely. That was not tried, and the scan's count of rows would have to allow for it.

**Cost.** None so far.

**Test.** `tests/known_issues/test_earlier_release.py::test_a_scan_in_which_the_earlier_release_published_a_variant_twice_exports`.
Release 0.2.0 itself wrote its ledger, after such damage.
