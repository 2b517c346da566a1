# A SNP that a hand-written list has in both orders gives two rows

**Status.** Open.

**Found by.** The fix for [the same fault in a union of lists](list-splits-swapped-snp.md).

**How it showed.** Each row can have the dosages of only some of the sites.

**Cause.** A list that was written by hand is taken as it is.

**Fix.** None yet. Proposed: refuse such a list, and name the SNP.

**Cost.** None so far, since nothing has changed.

**Test.**
`tests/known_issues/test_genotype_files.py::test_a_snp_that_the_list_has_in_both_orders_gives_one_row`, which is
expected to fail.
