# A search uses steps that failed a check

**Status.** Fixed.

**Found by.** An outside test of [doubted scans](../doubted-scans.md).

**How it showed.** One site's trait was reversed. A scan of one chromosome ended before a genome-wide scan had found that. `cofit scan loci --stepwise` on the first scan then ran conditional scans, which were doubted, and wrote its signals without a notice.

**Cause.** `Rows::read` in `crates/cofit/src/scan/stepwise.rs` read every step despite its checks, since the followed scan was checked. Only a lead that a site has set aside needs that exemption.

**Fix.** A step is exempt only from that finding, and from those of the followed scan, which the analyst has accepted by name. Any other stops the search.

**Cost.** None.

**Test.** `test_a_search_does_not_use_steps_that_failed_a_check`.
