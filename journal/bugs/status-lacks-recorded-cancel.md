# After a cancel on a full disk, the status did not show it

**Status.** Fixed.

**Found by.** An outside test of the core.

**How it showed.** `scan cancel` said that the request was in the ledger, and to look at the status. That said `queued`, and that work would continue.
The scan was `cancelled` once there was room.

**Cause.** A coordinator reads new events only with a write, and on a full disk it answered from those that it had.

**Fix.** The embedded ledger is read without that write when it does not fit. PostgreSQL needs it, to rule out a replaced primary, so
there a status has a notice while the ledger has entries that the coordinator has not read. No test covers that notice.

**Cost.** One more read for a request that meets a full disk.

**Test.** In `tests/faults/test_passing_faults.py`: `test_the_status_shows_a_cancel_that_is_in_the_ledger_of_a_full_disk`.
