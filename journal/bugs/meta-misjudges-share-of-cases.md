# `meta` misjudges an outside cohort's share of cases

**Status.** Open.

**Found by.** An outside test of the fixes of `meta`, with three simulated files and 9,600 null variants.

**How it showed.** With an effective sample size under `N` and 1% cases, 12 p-values were under 1e-4, where the pooled test had none. Release 0.5.0 has 12 too.
With score tests of 99% cases, 21 were under 1e-3, where the pooled test and 0.5.0 have 8. That one came with the skewed likelihoods.

**Cause.** `ListedRows::sample` infers the share from the standard errors and `N`, and takes cases for the minority.

**Fix.** None yet. It should use a file's stated numbers of cases, and take a file that looks balanced as one without `N`.

## Known issue: Wrong answers, rank 25

**`meta` gives false positives at rare variants if an outside file's `N` is an effective sample size, or if it has score tests of a cohort that is nearly all cases.**

**Meanwhile.** Give the true number of people as `N`, or no `N`. Use Firth's or SAIGE's tests for a cohort of mostly cases.

**Shown by.** none yet
