# Shuffled phase, or an unphased X, is used for imputation

**Status.** Open.

**Found by.** A review of the limits of the fixes to input files.

**How it showed.** Calls that are written with `|` but were never phased give worse dosages, with no notice.

**Cause.** The check looks for heterozygotes that all have one order. Shuffled calls have both, and on X one order is
also the sign of halved males.

**Fix.** None yet. Proposed: compare the likelihood of the given phase under the model with that of a shuffled one. Its
limit needs trials on distant ancestries, which fit the model badly too.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_imputation.py::test_shuffled_phase_or_an_unphased_x_is_not_used`, which is expected
to fail.
