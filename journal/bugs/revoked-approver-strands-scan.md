# Revoking an approver stranded the scans that they had approved

**Status.** Fixed.

**Found by.** An outside test of faults and upkeep, and an outside test of this release's fixes.

**How it showed.** An approved scan that waited for a site's consent ended `incomplete` once its approver was revoked,
and could not be approved again. So did a scan that a further check held, which no release had.

**Cause.** The coordinator still sent the void approval, and the sites declined the job.

**Fix.** The coordinator leaves out an approval whose signer is no longer an approver, so the scan is checked from its
request and held again.

**Cost.** Each check that the scan fails must be approved again.

**Test.** `test_a_scan_is_held_again_when_its_approver_is_revoked` in `tests/disclosure/test_coverage.py`.
