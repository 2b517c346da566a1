# A power cut can lose the last second of the audit log

**Status.** Fixed.

**Found by.** A review of the documents against the promises.

**How it showed.** Messages that were sent can be missing from the log. This was found by reading.

**Cause.** The log is synced about once a second, and not before each message.

**Fix.** A message waits until its line is on the disk. Messages that wait together share one sync, which runs off the runtime's
threads.

**Cost.** Each round waits for one sync at each site, which was not timed apart. See [performance](../../docs/performance.md).

**Test.** `tests/faults/test_audit_log_faults.py::test_a_power_cut_loses_no_line_of_a_message_that_was_sent`.
