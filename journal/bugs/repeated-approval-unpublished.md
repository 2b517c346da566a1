# A repeated approval was confirmed before it was published

**Status.** Fixed.

**Found by.** An outside test of the ledger.

**How it showed.** With five of nine sites cut off, `scan approve` waited. Its repetition succeeded at once, and the approval was then lost with the coordinator's disk.

**Cause.** The client took the scan's status for a confirmation, although that shows unpublished approvals.

**Fix.** If `scan approve` or `study approve` finds nothing to do, it waits until all that the coordinator has recorded is published.

**Cost.** One more request in that case. A status still shows an approval before it is published.

**Test.** `tests/faults/test_repeated_approval.py`.
