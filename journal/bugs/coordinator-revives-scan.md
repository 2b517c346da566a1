# A coordinator's operator can revive a cancelled scan

**Status.** Open.

**Found by.** An outside test of access and exports.

**How it showed.** The sites run it for an approver whom none of them has accepted.

**Cause.** Cancels are not signed, and sites do not keep them. This comes from reading the code.

**Fix.** None yet. Proposed: sign them, and have the sites enforce them.

**Cost.** None so far, since nothing has changed.

**Test.**
`tests/known_issues/test_cancelling.py::test_an_approver_whom_no_site_accepted_cannot_revive_a_cancelled_scan`,
which is expected to fail.
