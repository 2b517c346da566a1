# `--pheno 'rint(y)'` with `--offsets` fails

**Status.** Open.

**Found by.** An outside test of the clients.

**How it showed.** REGENIE's list names the trait `y`, and the sites look for `rint(y)`.

**Cause.** The list is searched for the text of the expression. This comes from reading the code.

**Fix.** None yet. Proposed: fall back on the column's name, with a notice that step 1 must have used
`--apply-rint`.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_phenotype_files.py::test_a_rank_transformed_trait_can_have_offsets`, which is
expected to fail.
