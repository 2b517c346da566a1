# The advice to copy a charter to every coordinator erased a revocation

**Status.** Fixed. The advice was in no release.

**Found by.** An outside test of the fixes to the operator's tools.

**How it showed.** One analyst was revoked in a stopped coordinator's file, and another at the second coordinator. The operator copied the second file over the first,
as the guide and `doctor` said. The first analyst then exported all rows, and no doctor failed. With two waiting coordinators, each copy added an edition, so `doctor` asked for copies without end.

**Cause.** The [remedy for a late revocation](revocation-misses-other-coordinator.md) assumed that the other file held nothing of its own.

**Fix.** The guide and `doctor` say to repeat the revocation in each file, and never to replace a coordinator's file. The same command on equal files makes the same edition.
Unequal files become two branches, whose revocations all hold. `doctor` sees only the other's fingerprints, so it says that revocations may be missing there, and that it fails until both can write to the ledger.

**Cost.** None.

**Test.** `test_a_revocation_that_another_coordinator_lacks` in `tests/operating/test_doctor_of_editions.py`.
