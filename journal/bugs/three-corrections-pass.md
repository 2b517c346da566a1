# One correction at each of three sites needed no consent

**Status.** Fixed.

**Found by.** An outside test of the guards.

**How it showed.** Three sites each corrected one person's value, and the repeat ran unheld. The changes of `BETA` gave those people's genotypes.

**Cause.** A site cannot count the people in whom an overwritten version differs, and counted ten.

**Fix.** It counts one, if the same people are analysed there. The repeat is then held until a rebuild. Two traits are still versions only if they are equal at some site, so corrections at every site are not caught.

**Cost.** A large correction at three to nine sites also needs a rebuild.

**Test.** `a_correction_at_each_of_three_sites_needs_a_rebuild` in `crates/disclosure`.
