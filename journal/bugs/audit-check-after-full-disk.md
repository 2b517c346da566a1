# `audit check` can reject a true log after a full disk

**Status.** Open.

**Found by.** An outside test of scans under load and faults.

**How it showed.** It happens if the write stopped just before a line break, as with about one full disk in a
hundred.

**Cause.** The gateway adds the line break, which makes the cut line valid, but goes on from the hash of the
line before. This comes from reading the code.

**Fix.** None yet. Proposed: take the last hash from the file after a failed write.

**Cost.** None so far, since nothing has changed.

**Test.**
`tests/known_issues/test_verifying.py::test_an_audit_log_is_whole_although_a_write_stopped_before_its_line_break`,
which is expected to fail.
