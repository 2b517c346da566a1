# A recall that finds no archive has begun all the same

**Status.** Fixed.

**Found by.** An outside test of the ledger.

**How it showed.** After a recall with the disks unmounted, analysts were told that rows were lost and could replace no report, and `retire` refused the scan.

**Cause.** The step was published before any file was sought, and only a finished recall led away from it.

**Fix.** A recall begins only if some source has a sound body. `retire` ends an unfinished one and retires the scan in one commit, once it has verified the approver's archives and the keepers have read theirs.

**Test.** `test_a_recall_begins_only_with_some_rows_and_a_retirement_undoes_it`.
