# With three sites, a lost key can hold every later scan

**Status.** Open.

**Found by.** An outside test of faults and upkeep.

**How it showed.** It happens if an earlier scan's column cannot be computed again.

**Cause.** An entry without a digest always objects, and no consent can name it. This comes from reading the
code.

**Fix.** None yet. Proposed: let a consent name the entry.

**Cost.** None so far, since nothing has changed.

**Test.** None. It has no test yet.
