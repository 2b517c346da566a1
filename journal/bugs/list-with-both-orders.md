# A SNP that a hand-written list has in both orders gives two rows

**Status.** Fixed.

**Found by.** The fix for [the same fault in a union of lists](list-splits-swapped-snp.md).

**How it showed.** Each row can have the dosages of only some of the sites.

**Cause.** A list that was written by hand was taken as it is, and a record supplies only one variant.

**Fix.** Reading a list keeps the first of the two lines, as it does for exact repeats. Refusing the list would
have stopped every node of a consortium that has one at its upgrade.

**Cost.** Such a list gets another digest, so it needs a new freeze, and every site needs its genotype files to
import them again.

**Test.** `tests/e2e/test_counted_alleles.py`, and `a_snp_that_is_listed_in_both_orders_is_one_variant` in
`crates/genotypes/tests/genotypes/alleles.rs`.
