# `patronictl reinit` deleted a member's log before there was a copy

**Status.** Fixed.

**Found by.** An outside test of this release's fixes.

**How it showed.** One member was down, a second was reinitialized, and the primary lost its disk during the copy: 0 of
1,500 rows remained.

**Cause.** Patroni deletes the data directory before it creates a replica unless `keep_data` is set, and in any case if
that fails.

**Fix.** The guard requires `keep_data`. Beside a log, its method only records the request and succeeds, and the guard's
loop then makes the copy and exchanges the two in one step.

**Cost.** `reinit` returns before the copy is made, and needs room for two copies.

**Test.** `test_reinit_keeps_the_log_and_leaves_the_copy_to_the_guard` in `tests/faults/test_ledger_guard.py`.
