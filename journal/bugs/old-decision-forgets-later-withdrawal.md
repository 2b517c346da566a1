# An old disk's decision cancelled a later, true withdrawal

**Status.** Fixed. So are [two narrower cases](returning-disk-cancels-withdrawal.md).

**Found by.** An outside test of the operator's tools.

**How it showed.** An entry was listed by mistake and forgotten while no coordinator ran. The site went on with an empty
disk, the person really withdrew, and the first disk came back. Scans analysed the person again, although the ledger had
the withdrawal.

**Cause.** Each disk counted its edits from 1, so the decision about one edit covered another with the same number.

**Fix.** An edit's number is at least the time in seconds. The order of two disks' edits thus rests on the site's clock,
where before it rested on nothing. A clock that is wrong by more than the time between the two entries could still let
this happen, until the fix for those cases.

**Cost.** None.

**Test.** `a_decision_that_the_copy_never_had_forgets_no_later_withdrawal` in `crates/phenotypes/tests/withdrawals.rs`.
