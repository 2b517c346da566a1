# `exclude.txt` is ignored at a site that imputes

**Status.** Fixed.

**Found by.** An outside test of imputation.

**How it showed.** The excluded variants have the site's dosages.

**Cause.** Only the `[genotypes]` table had an `exclude` setting.

**Fix.** A gateway's `[imputation]` table has it too, and `cofit local up` sets it. The gateway sends the excluded variants to its
workers, and imputes again when the file changes.

**Cost.** The first message to an imputing worker has one more field.

**Test.** `test_a_site_that_imputes_leaves_out_the_variants_that_it_excludes` in `tests/e2e/test_array_coverage.py`.
