# An unreadable entry at the sites stopped the ledger for good

**Status.** Fixed.

**Found by.** A review of the log's replication.

**How it showed.** A coordinator gave the sites an event that cannot be decoded. Every database was refilled with it, until all sites deleted their logs.

**Cause.** Nothing could give up a part of the sites' best log.

**Fix.** An approver [keeps the history](second-history-outranks-backup.md) that ends before the entry. The ledger does not go on unasked, since the entry could be a revocation that a newer release wrote.

**Cost.** Nothing is served until the approver acts.

**Test.** `the_ledger_outlives_an_unreadable_entry_that_a_coordinator_gave_the_sites` in `testing/attacks`.
