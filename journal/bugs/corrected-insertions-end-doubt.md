# Insertions that plink2 corrected end the doubt about those that it did not

**Status.** Open.

**Found by.** An outside test of indels.

**How it showed.** A BED with the major allele first went through `plink2 --ref-from-fa` into a PGEN. Ten major insertions in repeats, still marked as provisional,
gave their dosages to the listed deletions, without a notice. It takes five or more major insertions that were corrected.

**Cause.** [The test for an order by frequency](converted-bed-exchanges-mirrors.md) also counts the indels whose REF is no longer provisional.

**Fix.** None was tried. Import the original calls, or restore REF from them with `plink2 --ref-allele`.

**Cost.** None.

**Test.** `insertions_that_the_genome_corrected_do_not_end_the_doubt_about_the_others` in `crates/genotypes/tests/genotypes/shared_positions.rs`, which is expected to fail.
