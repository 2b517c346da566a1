# A standby does not learn of an edition that only the log has

**Status.** Fixed.

**Found by.** [An outside check of the ledger](../outside-check-of-the-ledger.md).

**How it showed.** An analyst was revoked in the leader's charter file. The edition was published, but no site accepted it. `cofit doctor` at the leader
still failed 150 s later, because the standby "lacks this edition". The revoked analyst was never served.

**Cause.** A standby reads the log only when it takes over. Until then it hears of an edition only from the sites that have accepted it.

**Fix.** [Coordinators show each other their charters](revocation-misses-other-coordinator.md).

**Test.** `test_a_revocation_at_a_waiting_coordinator_reaches_the_other` in `tests/operating/test_doctor_of_editions.py`.
