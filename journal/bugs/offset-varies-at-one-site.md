# An offset that varies at one or two sites shows their own sums

**Status.** Fixed.

**Found by.** An outside test of this release's fixes.

**How it showed.** Under `standard`, one of six sites had real offsets and the others a constant of 0.1. The scan was not held and withheld nothing.
Its difference from a scan without offsets had a correlation of 0.9999996 with that site's own sum of dosage times offset.

**Cause.** [The rule for offsets](variant-counts-miss-combinations.md) counted a variant's carriers only if three or more sites supplied the offset.
A covariate with fewer is refused, but an offset was not.

**Fix.** The scan is refused, as for a covariate. The suppliers are now counted before the segment's null fit, so no total with such an offset is opened there.

**Cost.** Offsets that only one or two sites supply can no longer be used, even with their consent. A third site must supply them, or the scan must
do without. Offsets that vary at three sites or at none are not affected, and there is no further round.

**Test.** `test_an_offset_that_varies_at_one_or_two_sites_is_refused` in `tests/disclosure/test_one_site.py`.
