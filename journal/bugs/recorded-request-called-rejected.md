# A submission that was rejected on a full disk ran all the same

**Status.** Fixed.

**Found by.** An outside test of the core.

**How it showed.** On a nearly full disk, `scan submit` failed and printed no id. The scan ran once there was room, so a second submission ran it twice.

**Cause.** The request fitted, the write that reads it back did not, and that error was passed on as a rejection. Approvals, rebuilds and freezes
had the same steps, and only [a cancel](recorded-cancel-called-failed.md) said so. A client also took the rejection of a retry for that of the request,
although its first try had got no answer.

**Fix.** These requests are all appended in `crates/coordinator/src/recording.rs`, and a later fault of the ledger is a reply of its own,
`Unconfirmed`. The client treats a fault of the ledger after an unanswered try in the same way. `scan submit` then prints the request key with which
it can be repeated safely. A rebuild that the sites have made and the ledger cannot record says so.

**Cost.** Two more kinds of error in the analysts' protocol.

**Test.** In `tests/faults/test_passing_faults.py`: `test_a_submission_that_is_rejected_on_a_full_disk_does_not_run`, `test_a_rejected_retry_does_not_deny_the_first_try`.
