# A backup calls a starting leader's database a standby's

**Status.** Fixed.

**Found by.** The suite, once.

**How it showed.** `ledger backup` failed just after the only coordinator had restarted.

**Cause.** To clear a standby's mark, the leader first set it. A crash at that moment would have left it.

**Fix.** The leader takes that lease under another holder's name, which is no mark.

**Test.** `test_a_gateway_that_loses_its_state_does_not_trust_a_coordinators_retired_key` met the race. No test forces it.
