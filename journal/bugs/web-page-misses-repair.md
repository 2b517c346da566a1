# The web page refuses a stopped scan after the ledger is repaired

**Status.** Fixed.

**Found by.** An outside test of this release's fixes.

**How it showed.** An incomplete or cancelled scan that was opened while an event was damaged still gave "a damaged entry of the ledger
may have held rows" after the repair, for as long as anybody viewed it.

**Cause.** The page's copy of the scan kept the snapshot that it had taken during the damage.

**Fix.** Such a copy asks for a snapshot every three seconds. Once the doubt is gone it is dropped, and the next request loads the scan
again.

**Cost.** One write to the ledger every three seconds for each such scan that is being viewed.

**Test.** `test_the_web_page_serves_a_stopped_scan_once_the_ledger_is_repaired` in `tests/faults/test_skipped_events.py`.
