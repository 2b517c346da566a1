# Another allele was subtracted from a SNP's ALT

**Status.** Fixed.

**Found by.** An outside test of indels.

**How it showed.** A file had `A>G`, with G at 78%, and a probe `G/T` there. T was subtracted from G, without a notice, although the list had REF first and a `##reference` line.

**Cause.** A base that two records share was taken for REF, unless very many people contradicted that.

**Fix.** Under a list with `##reference`, another record's allele is not subtracted if over ten times as many people rule that out
as would otherwise have more than two alleles. A first version also kept it where nobody did either, and an outside test then got wrong rows from a file that had the list's ALT as its REF. Under another list, the SNP is left out with a notice if those are over ten times as many, and more than wrong calls explain.

**Cost.** A false `##reference` line is believed where no dosage refutes it. Without the line, a rare allele that at most 4 people or 0.5% rule out is still subtracted.

**Test.** `a_rare_third_allele_is_subtracted_where_the_file_has_the_lists_alt_as_ref` and `a_probe_for_two_alt_alleles_is_not_subtracted_from_one_of_them` in `crates/genotypes/tests/genotypes/split_indels.rs`.
