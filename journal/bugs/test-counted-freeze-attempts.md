# A test gave a freeze only four attempts

**Status.** Fixed.

**Found by.** The test suite.

**How it showed.** The set-up of the test of renamed sites failed once, because its last freeze still needed a site's
consent.

**Cause.** The logs show that one gateway read the amended charter 0.2 s after the others, and rejected each epoch until
then. The first attempts were spent in that time, so only the last one asked for the consent.

**Fix.** The set-up repeats the freeze and the consents until the freeze is taken. The final check is unchanged.

**Cost.** None.

**Test.** `tests/known_issues/test_renamed_sites.py`.
