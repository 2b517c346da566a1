# Analysts did not keep later editions of the charter

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** An export failed beside a healthy coordinator that had been added after the analyst's file was made.

**Cause.** Each command followed the charter in memory only.

**Fix.** Commands keep what they have seen in `FILE.latest`, and check its signatures when they read it.

**Cost.** One more file. An analyst who has followed a branch that is later abandoned needs the new charter.

**Test.** `test_a_coordinator_is_replaced_without_a_restart_or_a_new_file` in `tests/operating/test_charter_history.py`.
