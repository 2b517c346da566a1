# `ledger check` passes on a rolled-back ledger whose disk is full

**Status.** Open.

**Found by.** An outside test of the fixes for failing and full disks.

**How it showed.** An older copy was moved into place on a full disk. [Coordinators now refuse it](rollback-served-on-full-disk.md), but `ledger check` exits with 0.

**Cause.** A check or a backup learns of a rollback only from the note that a coordinator writes into the ledger, which needs room.

**Fix.** None yet. The coordinator tries again each second, so the note appears once there is room. Writing it earlier would take room that every copy keeps in reserve.

**Cost.** None so far.

**Test.** `tests/known_issues/test_rollbacks.py::test_a_check_fails_on_a_rolled_back_ledger_whose_disk_is_full`.
