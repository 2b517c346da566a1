# On a full disk, a cancel could return before its status showed it

**Status.** Fixed.

**Found by.** The test suite, on an overloaded machine.

**How it showed.** `scan cancel` said that the request was in the ledger, and the status that followed was `queued`.

**Cause.** By reading: the lease could not be revoked, and that error skipped the wait for the sites to store the entry. A status shows only what they have stored.

**Fix.** The error is reported only once the cancel is published. The first fix reported it after a wait of a few seconds, even if that wait had run out, as the test then showed.

**Test.** `test_a_cancel_on_a_full_disk_waits_until_the_sites_have_stored_it`, which forces the race by pausing the gateways.
