# A scan in which 0.2.0 published a variant twice does not export

**Status.** Open.

**Found by.** An outside test of the ledger.

**How it showed.** After [a damaged claim](damaged-claim-publishes-twice.md), the export of that scan fails.

**Cause.** A client rejects a second row for a variant, because a coordinator could otherwise choose between
them.

**Fix.** None. No new scan can get such a row, and backups and repairs accept it.

**Cost.** None so far.

**Test.** `tests/known_issues/test_earlier_release.py::test_a_scan_in_which_the_earlier_release_published_a_variant_twice_exports`.
Release 0.2.0 itself wrote its ledger, after such damage.
