# With `--polygenic`, a freeze that corrected one person showed their other genotypes

**Status.** Fixed.

**Found by.** [A review of offsets and PCs](../review-of-offsets-and-pcs.md#leaks).

**How it showed.** A freeze changed 20 of one person's variants. At the other variants, the difference of two polygenic scans had a correlation of 0.43 with that person's genotypes.

**Cause.** The offsets are fitted after admission, so the checks took the second scan for a plain repeat.

**Fix.** The distance check holds a polygenic scan if its trait, or one that has a correlation of 0.8 with it at some site, had such offsets before a freeze changed a site's genotypes. An approval releases the trait until the next such freeze.
Holding it only if under ten people have changed would be better, but a site keeps just a digest of its earlier genotypes.

**Cost.** After every change of genotypes, each repeated polygenic trait needs an approval, or a study of them one in all. The first freeze after the upgrade from 0.3.0 counts as a change, since it records other digests.

**Test.** `test_a_polygenic_repeat_needs_an_approval_after_each_change_of_genotypes`. It replaces the test that computed the correlation, whose second scan no longer runs.
