# A site declines every scan if its only copy of a history record is damaged

**Status.** Open.

**Found by.** An outside test of faults and upkeep.

**How it showed.** It takes a crash during an admission, and then damage.

**Cause.** An unsigned record has no other copy to be read back from. This comes from reading the code.

**Fix.** None yet. Proposed: set such a record aside.

**Cost.** None so far, since nothing has changed.

**Test.**
`tests/known_issues/test_stuck_scans.py::test_a_damaged_record_of_an_unfinished_admission_does_not_stop_a_site`,
which is expected to fail. It writes such a file itself, instead of causing the crash.
