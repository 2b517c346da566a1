# Three GP values on a record with two ALTs are read as haploid

**Status.** Fixed.

**Found by.** An outside test of the input files.

**How it showed.** Both alleles' rows are wrong.

**Cause.** Ploidy was taken from the length of GP, although GT is diploid.

**Fix.** The import stops if GP has the length of a diploid sample with fewer alleles, and GT is diploid, or is
unknown on an autosome.

**Cost.** Such a file must be exported again.

**Test.** `tests/e2e/test_counted_alleles.py`, and
`three_probabilities_for_two_alts_are_haploid_only_if_the_sample_can_be` in
`crates/genotypes/tests/genotypes/ploidy.rs`.
