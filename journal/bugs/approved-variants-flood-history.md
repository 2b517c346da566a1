# Lists of approved variants filled the history

**Status.** Fixed.

**Found by.** An outside test of this release's fixes.

**How it showed.** An outlier was approved for a scan of every other variant of a million. After eight more scans that
the approval covered, each of three sites had 81 MB of history. No release had this.

**Cause.** Every site's part of a record kept the scan's variants as ranges, and did so for covered scans too.

**Fix.** Only a scan with an approval of its own keeps its variants, and it keeps them as a bitmap if the ranges would
take more room.

**Cost.** An approved scan with a scattered list still adds up to one bit for each variant of the list and each site,
which is about 16 MB for 9 million variants and 14 sites. The rerun of an approved scan on fewer sites covers no other
scan on those sites.

**Test.** `a_scattered_list_of_variants_is_stored_as_a_bitmap_and_only_for_the_approved_scan` in
`crates/disclosure/tests/checks/coverage.rs`.
