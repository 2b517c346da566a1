# `exclude.txt` is ignored at a site that imputes

**Status.** Open.

**Found by.** An outside test of imputation.

**How it showed.** The excluded variants have the site's dosages.

**Cause.** `local up` passes the file only to imports. This comes from reading the code.

**Fix.** None yet. Proposed: apply or refuse it.

**Cost.** None so far, since nothing has changed.

**Test.**
`tests/known_issues/test_imputation.py::test_a_site_that_imputes_leaves_out_the_variants_that_it_excludes`,
which is expected to fail.
