# The approval of a look-up released the whole genome

**Status.** Fixed.

**Found by.** An outside test of this release's fixes.

**How it showed.** A look-up of one variant was held for an outlier, and approved. A scan of all variants then ran with
no hold.

**Cause.** A later scan inherited an approval if it had the same values, people and role, whatever its variants.

**Fix.** Each site's part of a history record keeps the variants of a scan that was approved. A later scan
inherits the approval of an outlier or a distance only if it tests no others. A site's consent to a difference still
covers all later scans, as the documents say.

**Cost.** Scans of separate chromosomes, and scans on a new variant list, each need an approval. Release 0.2.0 recorded
no variants, so its approvals of outliers cover no later scan. The new list takes the place of padding, so earlier
records are read as before.

**Test.** `test_the_approval_of_a_look_up_covers_no_other_variant` in `tests/disclosure/test_coverage.py`, and
`an_approval_covers_only_its_own_variants` in `crates/disclosure/tests/checks/coverage.rs`.
