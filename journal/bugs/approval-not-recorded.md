# A confirmed approval was missing from its scan's status

**Status.** Fixed.

**Found by.** A recorded load under faults, in which four scans lacked an approval whose command had succeeded. That record was not kept, so which of the two causes it had is unknown.

**Cause.** Every approval and rebuild has all held scans checked again, so a scan can be admitted while its approver is at work. There are two orders.

- The scan is admitted before the command reads its status. The command says that there was nothing to approve, and exits with 0, so that a script can repeat it. This is right. The checker took every exit code of 0 for a recorded approval, and was wrong.
- The scan is admitted between that read and the request. The coordinator answered "done" and recorded nothing, and the command told the approver that the scan had been released on their word.

The ledger lost nothing in either. An approval that it has is confirmed only once it is published, a status is built from published events alone, and no event removes an approval from a scan's list.

**Fix.** The second order now records the approval, in an event that only adds it to the status, the exports and the sites' audit logs. The usual event would have left a pending approval on an admitted scan. Refusing would have made `study approve` fail whenever its first approval covers the others.

**Test.** `test_an_approval_is_on_record_unless_the_approver_is_told_that_none_was_needed` in `tests/disclosure/test_approvals.py` forces both orders.
