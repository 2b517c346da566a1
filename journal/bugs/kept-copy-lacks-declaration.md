# A scan from before the upgrade cannot be reduced if it has the label `NONE`

**Status.** Fixed.

**Found by.** An outside test of this release's fixes.

**How it showed.** After the loss of a site, the scan ended incomplete and told a site to declare `NONE`, although every site had done
so.

**Cause.** The rerun checked the labels of the copy that was kept for the scan, which has the `recode.txt` of that time.

**Fix.** The labels of a kept copy are not checked. It is used only where it matches an earlier plan of the scan, whose reading of the
labels must not change.

**Cost.** Such a scan takes `NONE` for a level to its end, as it does without a rerun. Submit it again if `NONE` was a missing value.

**Test.** `the_kept_copy_of_a_scan_that_has_begun_needs_no_declaration` in `crates/phenotypes/tests/resolve.rs`.
