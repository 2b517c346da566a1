# An old lease token passes after a restore

**Status.** Open.

**Found by.** An outside test of the ledger.

**How it showed.** A coordinator that was only paused during a restore wrote under another's lease. No row was
lost or doubled.

**Cause.** Tokens start again at 1, and the holder is not compared. This comes from reading the code.

**Fix.** None yet. Proposed: compare the holder too.

**Cost.** None so far, since nothing has changed.

**Test.** None. It has no test yet.
