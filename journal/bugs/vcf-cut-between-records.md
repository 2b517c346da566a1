# A VCF that is cut between records is imported

**Status.** Fixed.

**Found by.** An outside test of the input files.

**How it showed.** The site lacks the end of a chromosome.

**Cause.** Only a site with at most 60% of a chromosome was warned, and nothing looked for a long gap.

**Fix.** An uncompressed VCF or BCF, which has no end mark, stops the import if it ends before the last tenth of its
chromosome's listed variants. Any other long gap may be meant, and gives a notice that the site adds nothing there. [The
design](../coverage-checks.md) has the limits.

**Cost.** An uncompressed file that really ends early must be compressed, or the rest excluded. The time was not measured.

**Test.** `a_file_that_is_cut_between_records_is_not_taken_for_whole` in `crates/genotypes/tests/genotypes/coverage.rs`.
