# A backup of a damaged ledger gave up the only good copy of some rows

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** Damage had taken the ledger's newest entries, and the backup had them but had been killed before it copied the
watermark. The next backup moved them to `set_aside` without a word, and 2,592 exported rows were missing after the restore.

**Cause.** [An earlier fix](backup-takes-unacknowledged-entry.md) took a shorter source with a higher watermark for one that has
other entries in that place. The command had no logger for its warning.

**Fix.** Entries give way only to a sound entry of the source that differs from the backup's. The warning is printed.

**Cost.** None.

**Test.** `a_backup_keeps_the_entries_that_its_source_has_lost` in `crates/ledger`.
