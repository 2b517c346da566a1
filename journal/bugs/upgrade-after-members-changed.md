# A consortium whose members had changed under 0.1.0 could not scan after the upgrade

**Status.** Fixed.

**Found by.** An outside test of a consortium's life cycle.

**How it showed.** Every rebuild failed, so every new scan was held. Scans from before the change did not export.

**Cause.** 0.1.0 kept no former charter, so earlier plans fitted no edition, and one such plan failed the whole rebuild.

**Fix.** A record of 0.1.0 may be signed by any two or more sites of that release's charter, but a reader accepts it only for exactly the
requested sites or whole groups. The rebuild carries a scan over for its remaining sites. The keys of sites that left are nowhere but in the
former charter, so the guide says how to enter that.

**Cost.** A scan of which fewer than two sites remain must be [given up](rebuild-drops-earlier-scan.md).

**Test.** `test_scans_go_on_and_earlier_ones_export` in `tests/upgrade/test_edited_charters.py`.
