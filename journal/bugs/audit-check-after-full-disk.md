# `audit check` can reject a true log after a full disk

**Status.** Fixed.

**Found by.** An outside test of scans under load and faults.

**How it showed.** It happens if the write stopped just before a line break, as with about one full disk in a hundred.

**Cause.** The gateway adds the line break, which makes the cut line valid, but goes on from the hash of the line before.

**Fix.** After a failed write, the chain goes on from as much of the line as reached the file.

**Cost.** None.

**Test.** `tests/faults/test_audit_log_faults.py::test_the_log_is_whole_although_a_write_stopped_within_a_line`.
