# Revoking an approver brought back a cancel that they had undone

**Status.** Fixed.

**Found by.** An outside test of scans under load and faults.

**How it showed.** A scan was cancelled by its owner and resumed by an approver, whose key was then revoked. The coordinator restarted, and a site returned on a new disk. That site declined the queued scan as cancelled until its owner resumed it. Release 0.3.0 has the bug.

**Cause.** When the coordinator reads its ledger, `apply_control` judges each request's authority by the newest charter. The resume still reopened the scan, but the cancel stayed the latest request with authority, and every site was shown it.

**Fix.** A resume that has no authority now still drops the cancel before it, so the sites are shown neither. An earlier resume is kept, since a site may need it.

The sites' rule is unchanged, and they take no resume from a revoked key. Otherwise its thief and a coordinator could run any cancelled scan. A site that has seen the cancel, and accepts the revocation before it sees the resume, therefore asks for another resume.

**Test.** `a_resume_holds_at_a_site_that_missed_the_cancel_after_its_approver_is_revoked` in `testing/attacks`.
