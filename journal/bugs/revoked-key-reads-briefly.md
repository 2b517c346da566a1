# A revoked key can read for a moment after `charter revoke` returns

**Status.** Open.

**Found by.** An outside test of the operator's tools.

**How it showed.** Three of 40 requests that began after the command were answered, when it closely followed another amendment.

**Cause.** Probably the function that `NodeFiles::follow` returns, which skips the charter's file while the poller holds the lock.

**Fix.** None yet. The charter could be read outside that lock. The bug needs a race, so its test may pass.

**Test.** `test_a_key_that_is_revoked_just_after_another_amendment_reads_nothing` is expected to fail.
