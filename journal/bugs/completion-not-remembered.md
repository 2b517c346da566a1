# A completion that `scan wait` confirmed can be rolled back with no alarm

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** After all disks were lost and a backup was restored, the analyst saw the scan as queued, and nothing raised an alarm.

**Cause.** Only exports and requests with an effect made the client keep the ledger's position.

**Fix.** So does the status of a complete scan, or a list that has one. That costs one round trip.

**Test.** `test_an_analyst_remembers_a_completion`.
