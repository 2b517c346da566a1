# Readers cannot follow some changes of the charter

**Status.** A [stated limit](../../docs/limits.md).

**Found by.** A review of this release's fixes.

**How it showed.** Their commands fail if most sites vanish or replace lost keys at once, rotated while stopped under 0.2.0, or had accepted
a branch that was then abandoned.

**Cause.** A reader trusts an edition only if half of the sites that it knows have signed it, and never leaves a branch.

**Fix.** None is possible where the signatures were never made. What the reader is shown is exactly what a coordinator with a minority of the sites could forge. Nor does anything
say which of two signed branches was abandoned, so a reader that left one could be led back to revoked keys. The errors used to speak only of altered records.
They and `doctor` now say to get the newest charter, and `charter.toml.latest` need not be deleted.

**Cost.** None.

**Test.** `test_a_reader_is_told_of_sites_that_replace_lost_keys_together`, in place of an expected failure that required the reader to follow.
