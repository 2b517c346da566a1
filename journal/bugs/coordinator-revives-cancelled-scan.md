# The coordinator's operator could revive a cancelled scan

**Status.** Fixed.

**Found by.** An outside test of access. The documents had admitted it.

**How it showed.** The operator added an approver to the coordinator's own copy of the charter, and resumed a cancelled
scan with that key. The sites ran it.

**Cause.** Only the coordinator knew of cancels.

**Fix.** The coordinator shows the sites each signed cancel and resume. A site checks the signer against its own
charter, notes the latest under `history_dir`, and declines the scan while that is a cancel. A coordinator that never
passes a cancel on cannot be stopped in this way.

**Cost.** The protocol has a new message. A site looks for one small file for each scan in each job, which was not
measured. A site that was away for a resume declines the scan once before it hears of it.

**Test.** `test_the_coordinators_operator_cannot_revive_a_cancelled_scan` in `tests/e2e/test_cancel.py`, and
`testing/attacks/tests/protocol/cancels.rs`.
