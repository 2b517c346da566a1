# Halved males were imputed from an array that has the major allele first

**Status.** Fixed.

**Found by.** An outside test of this release's fixes.

**How it showed.** An array with males written `0|1`, and the major allele first in each record, gave no warning. The males had 0.58 of the females'
dosages, in 2,126 rows on X without a notice.

**Cause.** The check counted only the file's ALT. Where that is the genome's REF, a halved male looks homozygous, and one such call cleared him.

**Fix.** The check also counts the panel's ALT, and either count can show a halved male.
[The comparison of the sexes](sexes-compared-wrongly.md) now also finds the males in this trial's file, as it was imputed before the fix.

**Cost.** One more count for each person and marker of X.

**Test.** `test_halved_males_are_found_where_the_major_allele_is_first` in `tests/e2e/test_array_coverage.py`.
