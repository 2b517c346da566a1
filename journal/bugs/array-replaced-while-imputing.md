# An array that was replaced during imputation gave a mixed store

**Status.** Fixed.

**Found by.** Outside tests of the answers and of input files.

**How it showed.** With a corrected array of the same size and a worker's restart, one scan had 2,383 rows of one version and
6,345 of the other. With another size, the site waited for ever.

**Cause.** Workers knew the array only by its length, and the gateway never looked at it again.

**Fix.** Workers check a digest of its contents, before and after they read it. The gateway starts again when the array has
changed.

**Cost.** The gateway and each worker read the array twice more.

**Test.** `test_an_array_that_is_replaced_while_it_is_imputed_is_imputed_again` in `tests/operating/test_new_genotypes.py`.
