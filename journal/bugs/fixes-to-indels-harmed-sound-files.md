# Three fixes to shared positions harmed sound files

**Status.** Fixed. No release had it.

**Found by.** An outside test of indels.

**How it showed.** In four ways.

1. One listed SNP that was the other way round cost a BGEN of 30,000 mostly rare SNPs all its mirrored indels.
2. A `##reference` line cost a VCF, PGEN or BGEN each insertion that had a rarer indel on its haplotypes.
3. Under a list with REF last, two probes of one neighbour that disagreed were both subtracted, and the rows were wrong.
4. One record on the other strand, in a file of 10 people, withdrew the `A .` of all 300.

**Cause.** In the same order:

1. [The doubt about the order](converted-bed-exchanges-mirrors.md) ended only if 5 of 1,000 sampled SNPs had a major ALT.
2. [The test of a declared REF](wrong-calls-cost-major-indel.md) ignored the file's order of alleles.
3. They were taken for [mirrored indels that are written alike](wrong-allele-of-neighbour-subtracted.md).
4. [Files counted as of the same people](left-out-indel-filled.md) if the smaller was mostly in the larger.

**Fix.** In the same order:

1. If the first sample leaves the doubt, up to 100,000 SNPs are read.
2. Only a reading that would cost or change the indel without the line can refute the list.
3. Mirrors have REF on opposite sides. If both records have it on the same side and disagree, the indel is left out with a notice.
4. Most of the people of the file with `A .` must be in the other. A record that is coded `D/I` now also keeps `A .` from supplying a listed indel.

**Cost.** A file that has indels and stays in doubt has up to 100,000 SNPs read once more. The time was not measured.

**Test.** `one_reversed_snp_costs_a_file_of_rare_variants_no_mirrored_indels`, `a_doubtful_record_of_a_few_people_does_not_withdraw_a_record_without_alt` and
`a_record_without_alt_does_not_fill_an_indel_whose_record_is_coded` in `crates/genotypes/tests/genotypes/shared_positions.rs`.
`a_declared_ref_costs_no_indel_that_has_another_on_its_haplotypes` and `two_probes_of_a_neighbour_are_not_both_subtracted` in `crates/genotypes/tests/genotypes/split_indels.rs`.
