# An interrupted backup could later set witnessed entries aside

**Status.** Fixed.

**Found by.** An outside test of the operator's tools, by reading. It was then reproduced.

**How it showed.** A backup was killed after it had copied ten witnessed entries, with a scan that had been exported. The ledger was then restored from an
older backup, and the loss was accepted. The next backup into the first folder exited 0, and moved the ten entries to `set_aside`, from which no command restores them.

**Cause.** A backup raised its watermark only after its last entry, so it took these entries for ones that [a failover had left behind](backup-takes-unacknowledged-entry.md).

**Fix.** The commit that adds entries to an embedded copy also raises its watermark. The later backup now fails, and changes nothing.

**Cost.** None. A backup that an earlier release left unfinished gets its watermark when it is next run on the same ledger.

**Test.** `an_interrupted_backup_does_not_give_up_the_witnessed_entries_that_it_took` in `crates/ledger/tests/ledger/damage.rs`.
