# A backup can fail for a while after a failover

**Status.** Open.

**Found by.** The fix of [a backup that took such an entry](backup-takes-unacknowledged-entry.md).

**How it showed.** The backup fails, says that its entry is not in the source, and changes nothing.

**Cause.** Until then, a failover cannot be told from a rollback of the source.

**Fix.** One was built and given up. The backup succeeded, and changed nothing, if the source was merely shorter and neither
copy had the extra entries as witnessed. This bug's test then passed. But so did the backup of a source that had gone back to an
old copy, and lacked an entry that was acknowledged, backed up and then witnessed. Both cases leave the same entries and the same
watermarks in both copies, so no rule that reads only those can be right in both. The attempt also did nothing for a source that has
other entries in their place, where giving way early could move an acknowledged entry out of its last good copy.

**Cost.** None so far.

**Test.** `a_backup_succeeds_just_after_a_failover` in `crates/ledger/tests/ledger/damage.rs`,
which is expected to fail.
