# A returning site's proof of a loss is overwritten

**Status.** Fixed.

**Found by.** An outside test of the ledger.

**How it showed.** Once the old ledger has grown longer, a skipped site that returns takes its position, and
the loss is never noticed.

**Cause.** A coordinator showed its position as soon as a site connected, and the site took any position with a higher
number.

**Fix.** A site is shown a position only after its report was checked, and gives up only the position that the
coordinator names as checked. See [the rule](../witnesses.md#the-rule-for-evidence).

**Cost.** A message has changed. A site that connects catches up one round trip later, which was not measured.

**Test.** `tests/faults/test_rollbacks.py::test_a_start_without_a_witness_is_recorded_and_the_witness_is_heard_later`,
and `no_position_is_shown_before_a_report_is_checked_or_from_an_invalid_ledger` in
`testing/attacks/tests/protocol/witnesses.rs`.
