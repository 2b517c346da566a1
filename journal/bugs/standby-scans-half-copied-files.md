# A standby gateway scanned files that its primary had refused

**Status.** Fixed.

**Found by.** Two outside tests, of operating and of recorded requests.

**How it showed.** A copy of the phenotypes broke off 20 lines early, and the primary had the scan wait. After a takeover the standby published all rows without those people. Estimates were off by up to 1.57 standard errors.

**Cause.** The record of whom the files listed was on the primary's disks alone. A gateway without one took any files for whole.

**Fix.** Each gateway describes the files that it accepts, and the description [travels through the ledger](../standby-decisions.md). A gateway compares with it whenever it is not of its own record. A standby without one waits.

**Cost.** One ledger entry of at least 2 kB whenever the files gain or lose a person or a code. The comparison is stricter than a gateway's own: a changed replacement in `recode.txt`, a last line that has lost its line break, or other rows together with other genotyped samples need a confirmation if the other gateway never saw them.

**Test.** `tests/faults/test_standby_decisions.py::test_a_takeover_keeps_what_the_primary_and_its_operator_decided`, and `crates/phenotypes/tests/standby.rs`.
