# Approvers and operators signed holds that they had not read

**Status.** Fixed.

**Found by.** An outside test of the guards, and a review of studies.

**How it showed.** A rebuild turned an outlier hold into a distance hold, and `scan approve` lifted that. An analyst's `study status` counted as the approver's reading, as did Python's `Study.scans()`. A site whose listing had been empty consented to all of a study's later requests.

**Cause.** Only studies recorded what was shown, for each folder rather than each key, and only if there was a hold.

**Fix.** Listings are recorded for each key, also of single scans, and a site's also if it is empty. A signature is refused if the cause or the data differ from those shown.
Somebody who has never listed a scan, or a site that has never listed anything, still signs what is asked now, as the manual has always allowed.

**Cost.** An approver who has read one hold must read the next one too.

**Test.** `test_an_approver_does_not_sign_another_hold_than_they_read` in `tests/disclosure/test_coverage.py`, and two tests of listings in `tests/disclosure/test_studies.py`.
