# A search uses steps that failed a check

**Status.** Open.

**Found by.** An outside test of [doubted scans](../doubted-scans.md).

**How it showed.** One site's trait was reversed. A scan of one chromosome ended before a genome-wide scan had found that. `cofit scan loci --stepwise` on the first scan then ran conditional scans, which were doubted, and wrote its signals without a notice.

**Cause.** `Rows::read` in `crates/cofit/src/scan/stepwise.rs` reads every step despite its checks, since the followed scan was checked. Only a lead that a site has set aside needs that exemption.

## Known issue: Wrong answers, rank 53

**`--stepwise` writes its signals although its conditional scans are doubted,** if the scan that it follows ended before the error was found.

**Meanwhile.** Look for `doubted` in `cofit scan list` after a search, and follow genome-wide scans.

**Shown by.** `test_a_search_does_not_use_steps_that_failed_a_check`
