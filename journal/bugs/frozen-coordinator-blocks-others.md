# A frozen coordinator blocks the others of an embedded ledger

**Status.** Open.

**Found by.** An outside test of faults and upkeep.

**How it showed.** It happens if its ledger helper is stopped within a commit.

**Cause.** The helper holds SQLite's write lock. This comes from reading the code.

**Fix.** None yet. Proposed: end a helper that holds the lock for too long.

**Cost.** None so far, since nothing has changed.

**Test.** None. The pause must fall within one commit. It has no test yet.
