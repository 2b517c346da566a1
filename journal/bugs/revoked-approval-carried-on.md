# A revoked approver's approval counted once another lifted a later hold

**Status.** Fixed.

**Found by.** An outside test of the guards.

**How it showed.** One approver lifted a distance hold and was revoked. A second lifted the outlier hold that followed, and the scan ran.

**Cause.** The second hold carried the approved findings without their signer, and sites verified only the latest approval.

**Fix.** A hold carries every earlier approval with its signature, and each site verifies them all against its charter. If one fails, the scan is checked again from its request.

**Cost.** The other approvers of that scan must sign again too.

**Test.** `test_a_later_approval_does_not_revive_that_of_a_revoked_approver` in `tests/disclosure/test_coverage.py`.
