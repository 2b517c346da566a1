# One disk fault silently undid a confirmed `withdrawals forget`

**Status.** Fixed.

**Found by.** An outside test of faults under load.

**How it showed.** After the loss of `history_dir` or one flipped bit, the person was left out again, and nothing said why. Two scans then differed in that person.

**Cause.** The record had two copies at the site, and the decisions only one. A record without its decision reads as a new withdrawal.

**Fix.** The gateway keeps the decisions in memory and in `state_dir` too, and writes a lost or outdated copy again.
A whole disk from before the decision still obeys the entry, since [the person may have withdrawn while it served](returning-disk-cancels-withdrawal.md). `cofit withdrawals review` now lists such an entry.

**Cost.** A few more small files are read with the list.

**Test.** `a_decision_outlives_the_loss_of_either_directory` in `crates/phenotypes/tests/withdrawals.rs`.
