# Shuffled phase, or an unphased X, is used for imputation

**Status.** Fixed.

**Found by.** A review of the limits of the fixes to input files.

**How it showed.** Calls that are written with `|` but were never phased give worse dosages, with no notice.

**Cause.** The check looks for heterozygotes that all have one order. Shuffled calls have both, and on X one order is
also the sign of halved males.

**Fix.** On X, the checks now judge the people who have all three genotypes, which no male has. For shuffled calls, the array's own genotypes
show which alleles of tightly linked neighbours go together. The array is refused if over 30% of the double heterozygotes go against that, on a chromosome
or in five people. The panel plays no part, so ancestry does not matter. This needs 50 people and 20 linked pairs of markers, or 100 for each person of a batch.

**Cost.** Stores are imputed again, and a file from an earlier `cofit impute` gives a notice until it is made again.

**Test.** `test_shuffled_phase_or_an_unphased_x_is_not_used` in `tests/e2e/test_array_coverage.py`.
