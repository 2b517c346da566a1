# A rolled-back embedded ledger was served while its disk was full

**Status.** Fixed.

**Found by.** An outside test of the fixes for failing and full disks.

**How it showed.** A coordinator had read a full ledger, and an older copy was moved into its place on the same disk. A complete scan went back
to `running` with no rows, and its export was empty. Every command exited with 0, although the sites reported the newer position.

**Cause.** Before it declared a rollback, a coordinator committed a write, to rule out a replaced primary. That failed on the full disk, and
such a failure was tolerated. A position that was read without a write was also not checked by later calls.

**Fix.** An embedded ledger has no other primary, so the rollback is declared without the write. Every call checks the position that was read.

**Cost.** The note of the rollback needs room. Until there is some, coordinators serve nothing, and [`ledger check` and backups used to pass](no-room-for-note-of-rollback.md).

**Test.** `tests/faults/test_full_ledger.py::test_a_rollback_on_a_full_disk_is_not_served`, and
`a_site_reveals_the_rollback_of_an_embedded_ledger_on_a_full_disk` in `testing/attacks`.
