# No row is served after a stolen coordinator key is revoked

**Status.** Fixed.

**Found by.** An outside test of faults and upkeep.

**How it showed.** The thief, or any lying coordinator, had shown the sites a later position.

**Cause.** A running gateway replaced its position only by a later one. A restarted one dropped it with no record,
although it may have stood for real rows.

**Fix.** The coordinator records a possible loss once half of the sites have accepted the revocation, and the sites then
take its position. See [the rule](../witnesses.md#the-rule-for-evidence).

**Cost.** If the ledger lacks what the key signed, unfinished scans end and every later export says so.

**Test.** `tests/faults/test_rollbacks.py::test_what_a_revoked_key_vouched_for_is_given_up_on_the_record`.
