# A site's FIDs change without a new freeze

**Status.** Fixed, from a consortium's next freeze on.

**Found by.** Reading the code, in an outside test of changing files.

**How it showed.** After a site had changed only its FIDs, scans of the old freeze went on, and a new freeze needed no
approver. FIDs decide which line of phenotypes a sample gets.

**Cause.** The digest of a site's genotypes had an FID only where an IID repeats. The gateway also keyed its matching
of people by that digest.

**Fix.** A freeze, the history and the matching use a digest with all FIDs. A freeze of an earlier release has no record
of them, so it still matches by the old digest, and the next freeze records the new one without an approval.

**Options.** Changing the one digest would have ended every freeze at the upgrade, and drawn new votes on the strand.

**Cost.** A site sends two keyed digests in place of one.

**Test.** `tests/operating/test_changed_fids.py`, and `the_first_freeze_with_fids_needs_no_approval_and_records_them`.
