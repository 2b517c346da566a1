# `meta` misjudges an outside cohort's share of cases

**Status.** Fixed.

**Found by.** An outside test of the fixes of `meta`, with three simulated files and 9,600 null variants.

**How it showed.** With an effective sample size under `N` and 1% cases, 12 p-values were under 1e-4, where the pooled test had none. Release 0.5.0 has 12 too.
With score tests of 99% cases, 21 were under 1e-3, where the pooled test and 0.5.0 have 8. That one came with the skewed likelihoods.

**Cause.** `ListedRows::sample` infers the share from the standard errors and `N`, and takes cases for the minority.

**Fix.** A file's stated cases and controls count. Otherwise the share's range has both sides of one half, and every lopsidedness that an effective `N` could hide, until [the rows narrow it](../meta-of-rare-traits.md#an-unknown-share-of-cases).

**Cost.** A file that states no cases, and whose rows do not show them, loses up to 2 points of power at 1e-4 in the cohorts that were simulated. Each file takes up to five more passes in memory, which were not timed.

**Test.** `test_a_file_is_not_overstated_for_its_n_or_its_share_of_cases` in `tests/e2e/test_meta_models.py`.
