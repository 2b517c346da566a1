# The comparison of the sexes declined a sound X, and missed halved males

**Status.** Fixed.

**Found by.** An outside test of this release's fixes.

**How it showed.** A site declined every scan of a sound X if women of another ancestry had PLINK's sex 0, or if X had only pseudoautosomal
variants and the sexes differed in ancestry. Halved males passed beside six pseudoautosomal variants, with the labels `MALE` and `FEMALE`, or
with a column `biological_sex`. No release had this comparison.

**Cause.** [The comparison](halved-males-on-few-variants.md) took all of X, set each of eleven fixed labels against all other people,
and knew few words for the column's name.

**Fix.** It keeps to the haploid part of X, which the gateway or a worker reads from the site's own variant list. It compares 1 with 2, and 0 with 1
if 0 is commoner than 2. Other labels are read in any case, and the two commonest that do not mean an unknown sex are compared. More names
are known, and the gateway logs that it found no column. Males may have 0.2 homozygous calls per heterozygous one, since imputation gave them 0.12.

**Cost.** A gateway reads the list once after each start. A site whose list is gone compares all of X, and its verdict says so.

**Test.** `tests/e2e/test_halved_males.py`, and the unit tests in `crates/qc/src/halved_males.rs`.
