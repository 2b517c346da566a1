# Unphased calls that are written as phased are imputed

**Status.** Fixed.

**Found by.** An outside test of imputation.

**How it showed.** About 6% of the dosages were off by over half an allele.

**Cause.** Only the separator was checked.

**Fix.** An array is refused if, on an autosome, nearly every marker has all its heterozygotes in one order, or a person has 100
of them in one order over 5 Mb. Stores are imputed again after the upgrade, and a file that an earlier release imputed gives a
notice. The same path imputed X although it knew that the males were halved, and now leaves X out. Calls whose order was shuffled
passed until [a later fix](false-phase-unnoticed.md).

**Cost.** The array's calls are read once more. The time was not measured. Files from `cofit impute` have one more header line,
and a sound file without it gets the notice too.

**Test.** `test_unphased_calls_that_are_written_as_phased_are_refused`, `test_an_unphased_batch_is_refused` and
`test_x_is_not_imputed_if_males_are_halved` in `tests/e2e/test_array_coverage.py`, and
`a_file_that_an_earlier_release_imputed_gets_a_warning` in `crates/genotypes/tests/genotypes/coverage.rs`.
