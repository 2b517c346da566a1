# Insertions that plink2 corrected end the doubt about those that it did not

**Status.** Fixed.

**Found by.** An outside test of indels.

**How it showed.** A BED with the major allele first went through `plink2 --ref-from-fa` into a PGEN. Ten major insertions in repeats, still marked as provisional,
gave their dosages to the listed deletions, without a notice. It takes five or more major insertions that were corrected.

**Cause.** [The test for an order by frequency](converted-bed-exchanges-mirrors.md) also counts the indels whose REF is no longer provisional.

**Fix.** In a file that was corrected in part, only the indels whose REF is still provisional can end the doubt, [if one of them has a listed mirror](provisional-indel-costs-mirrors.md).

**Cost.** Such a file with REF first now needs five major indels among the provisional ones, and else loses its mirrored indels, with a notice. If it is a VCF or BCF,
each of its listed indels is read once more.

**Test.** `insertions_that_the_genome_corrected_do_not_end_the_doubt_about_the_others` and `provisional_indels_that_show_ref_first_keep_their_mirrors` in
`crates/genotypes/tests/genotypes/shared_positions.rs`.
