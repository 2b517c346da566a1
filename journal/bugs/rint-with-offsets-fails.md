# `--pheno 'rint(y)'` with `--offsets` fails

**Status.** Fixed.

**Found by.** An outside test of the clients.

**How it showed.** REGENIE's list names the trait `y`, and the sites look for `rint(y)`.

**Cause.** The list was searched only for the text of the expression.

**Fix.** If the list lacks `rint(y)`, the site uses `y`, with a notice that step 1 should have had `--apply-rint`.

**Cost.** None.

**Test.** `tests/e2e/test_doubtful_phenotypes.py::test_a_rank_transformed_trait_has_the_offsets_of_its_column`.
