# A returning disk could still cancel a withdrawal that it had forgotten

**Status.** Fixed.

**Found by.** An outside test of this release's fixes.

**How it showed.** An entry was forgotten while no coordinator ran, and the site went back to a disk that still
remembered the mistake. The person then really withdrew, the later disk returned, and scans analysed them again. The
same follows if the site's clock was once far ahead.

**Cause.** An entry that is listed again while it is remembered gets no new number, so [the order of the
edits](old-decision-forgets-later-withdrawal.md) does not show which came last.

**Fix.** The order no longer rests on numbers or clocks. When a gateway first compares its withdrawals on a new link, it
sets aside every decision that the ledger lacks about an entry that the ledger has. The entry is obeyed again, the
gateway logs a warning, and `cofit withdrawals review` lists the entry. A new number for each listing would not have been
enough, since the entry may never have left the other disk's list. Files that are put back under a gateway that stays
connected still look like the operator's own command, so the guide says to stop the gateway for a restore.

**Cost.** A `forget` must be repeated if the gateway was stopped or reached no coordinator, or if the ledger has lost
the decision. The command says so. Until then the person is left out, or the site waits if the entry is in doubt. No
format or message has changed.

**Test.** `a_withdrawal_that_is_listed_again_outlives_a_decision_on_another_disk` and
`a_decision_with_a_later_number_forgets_no_withdrawal_of_another_disk` in `crates/phenotypes/tests/withdrawals.rs`, and
`test_a_returning_disk_forgets_no_withdrawal_until_the_operator_repeats_it` in `tests/disclosure/test_kept_records.py`.
