# A coordinator's `doctor` hangs while the ledger's primary has a hung disk

**Status.** Open.

**Found by.** An outside test of this release's fixes.

**How it showed.** The command gave no answer in 200 s.

**Cause.** It checks the whole ledger, with statements whose time limit allows for a large table. This comes from reading the
code.

**Fix.** None yet. A small write with a short limit could come first.

**Cost.** None so far.

**Test.** None. It needs a disk that hangs under PostgreSQL, and several minutes.
