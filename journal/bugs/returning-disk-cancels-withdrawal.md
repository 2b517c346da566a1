# A returning disk can still cancel a withdrawal that it had forgotten

**Status.** Open.

**Found by.** An outside test of this release's fixes.

**How it showed.** An entry was forgotten while no coordinator ran, and the site went back to a disk that still
remembered the mistake. The person then really withdrew, the later disk returned, and scans analysed them again. The
same follows if the site's clock was once far ahead.

**Cause.** An entry that is listed again while it is remembered gets no new number, so [the order of the
edits](old-decision-forgets-later-withdrawal.md) does not show which came last.

**Fix.** None yet. A decision that the ledger lacks, about an entry that the ledger has, could be put to the operator
again.

**Cost.** None.

**Test.** `a_withdrawal_that_is_listed_again_outlives_a_decision_on_another_disk` in
`crates/phenotypes/tests/withdrawals.rs`, which is expected to fail.
