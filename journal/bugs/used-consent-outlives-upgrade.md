# Consents that 0.2.0 had used stayed valid after the upgrade

**Status.** Fixed.

**Found by.** An outside test of this release's fixes.

**How it showed.** A site's genotypes came back as they were three versions earlier, and a freeze accepted them without
its consent.

**Cause.** Release 0.2.0 wrote an empty file for each consent, and never removed it. The new code accepted such a file.

**Fix.** An empty file is no consent. The gateway removes it when it asks for that consent.

**Cost.** A consent that was given under 0.2.0 and not yet used must be given again.

**Test.** `test_a_consent_to_a_freeze_is_used_once` in `tests/disclosure/test_coverage.py`.
