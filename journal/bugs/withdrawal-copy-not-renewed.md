# A lost copy of the withdrawals was not written again

**Status.** Fixed.

**Found by.** An outside test of a consortium's upkeep.

**How it showed.** One copy was lost under a running gateway, and the other much later. The person was then analysed again.

**Cause.** The copies were written only when the list changed.

**Fix.** Every read checks both copies, and writes one that has gone, has changed or could not be written before.

**Cost.** Two more calls of `stat` before each upload.

**Test.** `tests/e2e/test_withdrawals.py` and `crates/phenotypes/tests/withdrawals.rs`.
