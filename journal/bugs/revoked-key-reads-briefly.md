# A revoked key can read for a moment after `charter revoke` returns

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** Three of 40 requests that began after the command were answered, when it closely followed another amendment.

**Cause.** Probably the function that `NodeFiles::follow` returns, which skips the charter's file while the poller holds the lock.

**Fix.** A new connection waits for the poller and then reads the file, unless the disk has held that poll up for five seconds. Reading outside the lock was rejected, since every connection would then block a thread on a hung disk.

**Test.** `tests/operating/test_prompt_revocation.py`.
