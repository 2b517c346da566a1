# A revocation does not reach the other coordinators while the amended one cannot write to the ledger

**Status.** Open. `doctor` now reports it.

**Found by.** An outside test of the operator's tools.

**How it showed.** An analyst was revoked in one coordinator's file, and exported all rows from another. The first had restarted while most gateways were down,
and both doctors exited 0. The same happened while the ledger's disk was full.

**Cause.** An edition reaches other coordinators only through the ledger, or once half of the sites have accepted it. A coordinator adds nothing to a ledger that the
sites have not confirmed, since an entry in an old copy would keep a newer one from being restored over it. `doctor` asked only its own coordinator for the edition.

**Fix.** `doctor` at a coordinator now fails while any coordinator lacks its file's edition, and the guide says to repeat the revocation in each one's file, [not to copy it](copied-charter-erases-revocation.md). The delay itself remains.
No change to a coordinator can remove it altogether: if the amended one is stopped or cut off, nothing has read its file, and the others cannot tell that from a
charter that nobody amended. They would have to stop serving whenever one is away, which is what a second coordinator is there to prevent.
A waiting coordinator could leave the [note that damage calls for](damage-hides-revocation.md). That has not been tried, and would not help on a full disk.

**Cost.** `doctor` waits up to five seconds for each coordinator that lacks the edition.

**Test.** `test_a_revocation_that_another_coordinator_lacks` in `tests/operating/test_doctor_of_editions.py` shows the report.
`test_a_revocation_at_a_waiting_coordinator_reaches_the_other` in `tests/known_issues/test_unrecorded_editions.py` is expected to fail.
