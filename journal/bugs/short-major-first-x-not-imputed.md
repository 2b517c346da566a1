# A short X with the major allele first was taken for halved

**Status.** Fixed. No release had it.

**Found by.** An outside test of this release's fixes.

**How it showed.** An array of 202 women with 60 markers on 24 kb of X had none of X imputed.

**Cause.** [Counting the panel's ALT too](halved-males-in-major-first-array.md) about doubled the women who look like halved males under tight linkage.

**Fix.** The panel's ALT is counted only with 200 markers on X or more, where no window of real haplotypes gave a false alarm.
[The file's own ALT can still give one](short-x-taken-for-halved.md).

**Cost.** Halved males in a shorter array with the major allele first are [left to the comparison of the sexes](halved-males-without-sex.md).

**Test.** `test_women_on_a_short_x_with_the_major_allele_first_are_imputed` in `tests/e2e/test_array_coverage.py`.
