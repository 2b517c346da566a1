# `ledger check` passes some ledgers that lack their end

**Status.** Open.

**Found by.** An outside test of the fixes for backups and repairs.

**How it showed.** The check succeeded on a standby's stale database. By reading, it also does after a restore into PostgreSQL, or onto an older ledger, was interrupted.

**Cause.** The check ignores a standby's mark, and only a restore into a new directory [records its end](incomplete-ledgers-called-sound.md) first.

**Fix.** None yet, and none was tried. A restore could record its end in the database itself.

**Cost.** None so far.

**Test.** None yet.
