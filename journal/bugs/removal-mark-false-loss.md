# The mark of a removal gave sound ledgers a loss, or stopped them

**Status.** Fixed. No release had it.

**Found by.** An outside test of the ledger.

**How it showed.** After two of four sites had been renamed, or three sites that never started had been removed, the first
start after an upgrade ended the unfinished scans, and every export said for good that entries may be lost. After any
removal, a site in `skip_witnesses` that was a few seconds late could have the same effect. One flipped bit in a mark kept
the whole ledger from being served until a repair.

**Cause.** A fix for [another bug](removed-site-takes-position.md) took the absence of a mark for doubt, though earlier
releases wrote none. It knew sites only by name, counted those that never witnessed anything, and recorded the loss without
asking anybody. Each start read the marks again, and failed on a damaged one.

**Fix.** That fix is undone, with its marks and its format of ledger events.

**Cost.** The other bug is open again.

**Test.** `tests/faults/test_rollbacks.py::test_sites_that_were_renamed_or_never_started_cost_a_sound_ledger_nothing`.
