# A coordinator on an invalid ledger lets emptied sites vouch for an old one

**Status.** Fixed.

**Found by.** An outside test of the ledger.

**How it showed.** With a second coordinator left on the former ledger, two emptied sites and one away, an old
ledger was served.

**Cause.** It went on showing its last position to each site that connected, which then counted as caught up.

**Fix.** Positions are shown only while the ledger is verified, and not just after a pause. See [the
rule](../witnesses.md#the-rule-for-evidence).

**Cost.** None.

**Test.** `no_position_is_shown_before_a_report_is_checked_or_from_an_invalid_ledger` in
`testing/attacks/tests/protocol/witnesses.rs`.
