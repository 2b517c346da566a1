# A revoked approver's earlier approval counts until the sites have read the charter

**Status.** Fixed.

**Found by.** The suite, once.

**How it showed.** A second approval came 0.1 s after the first approver's revocation, and the scan ran.

**Cause.** The coordinator checked only the newest approval, and the sites had not yet polled their files.

**Fix.** The coordinator checks every approval of the hold against its own charter too.

**Test.** `test_a_later_approval_does_not_revive_that_of_a_revoked_approver` met the race. No test forces it.
