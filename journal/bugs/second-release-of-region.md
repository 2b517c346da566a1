# A region of a panel can be released twice

**Status.** Fixed.

**Found by.** An outside test of imputation.

**How it showed.** With other sample names, or lifted clear of its old positions, it is not recognised.

**Cause.** A small region has too few of the remembered markers.

**Fix.** Only a comparison of genotypes now rules out an overlap on one chromosome. Where two panels share fewer
than 32 markers on it, the build is refused whatever their sample names and positions. The same goes for
chromosomes with different names that share at least 8. A record cannot recognise a panel whose chromosome was
renamed and which was also lifted or cut to a few markers, since that looks like any other chromosome. The check
guards against a custodian's mistakes, and not against the custodian.

**Cost.** A custodian who releases one chromosome in several regions, or two panels with few variants in common,
must pass `--allow-second-release`. The message says so. The record's format is unchanged.

**Test.** `tests/e2e/test_release_log.py`, and
`a_release_that_cannot_be_compared_with_an_earlier_one_needs_the_override` in `crates/imputation`.
