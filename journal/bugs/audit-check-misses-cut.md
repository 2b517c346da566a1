# `audit check` passes a log that has lost its newest lines

**Status.** Open.

**Found by.** An outside test of the operator's tools.

**How it showed.** An earlier copy of the day's log was put back, which removed a whole scan. The check passed, before and after a restart.

**Cause.** The check ignores `audit.end`, which has the true end, while the log's file exists.

**Fix.** None yet. The check should fail unless the log has that hash, and the gateway should continue from it.

**Test.** `test_an_audit_log_that_has_lost_its_last_scan_fails_its_check` is expected to fail.
