# A scan of two sites was lost once a third had joined under 0.1.0

**Status.** Fixed.

**Found by.** An outside test of this release's fixes.

**How it showed.** The scan did not export, and the rebuild left it out. The same scan with the third site then ran with no hold.

**Cause.** A record of 0.1.0 that fitted no privacy group needed three signers, and the rebuild [skipped any
other](rebuild-drops-earlier-scan.md).

**Fix.** Two signers are enough. A reader still accepts them only if the analyst's request names exactly those sites.

**Cost.** None.

**Test.** `test_a_scan_of_two_of_the_sites_is_in_the_history` in `tests/upgrade/test_edited_charters.py`. It covers the history. The export
was checked by hand, since no fixture has a scan of two sites.
