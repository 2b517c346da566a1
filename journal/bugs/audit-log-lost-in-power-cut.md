# A power cut can lose the last second of the audit log

**Status.** Open.

**Found by.** A review of the documents against the promises.

**How it showed.** Messages that were sent can be missing from the log. This was found by reading.

**Cause.** The log is synced about once a second, and not before each message. This comes from reading the
code.

**Fix.** None yet. Proposed: sync before sending.

**Cost.** None so far, since nothing has changed.

**Test.** None. It needs a power cut, which the tests cannot make.
