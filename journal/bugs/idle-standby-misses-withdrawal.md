# An idle standby kept the values of somebody whom it never saw on the list

**Status.** Fixed.

**Found by.** An outside test of the standby gateway.

**How it showed.** A standby had begun a scan. While it was stopped, somebody withdrew and their line was taken off the list again. The standby kept that scan's columns.

**Cause.** Only a gateway that serves gets the ledger's copy of the withdrawals.

**Fix.** An idle standby deletes whatever it kept for scans before the list's last edit.

**Cost.** Any edit of the list deletes those files. If the phenotypes have also been edited, a second takeover cannot go on with such a scan. The list's change time and the files' times may come from two clocks.

**Test.** `tests/faults/test_standby_decisions.py::test_a_standby_erases_the_columns_of_somebody_whom_it_never_saw_listed`.
