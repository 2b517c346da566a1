# On a full disk, a cancel could return before its status showed it

**Status.** Fixed.

**Found by.** The test suite, on an overloaded machine.

**How it showed.** `scan cancel` said that the request was in the ledger, and the status that followed was `queued`.

**Cause.** By reading: the lease could not be revoked, and that error skipped the wait for the sites to store the entry. A status shows only what they have stored.

**Fix.** The error is reported after that wait.

**Test.** `test_the_status_shows_a_cancel_that_is_in_the_ledger_of_a_full_disk`, which meets the race only now and then.
