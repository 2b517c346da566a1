# Other samples' HDS in a BCF from plink2 halves males

**Status.** Fixed.

**Found by.** An outside test of the clients.

**How it showed.** With `--export bcf vcf-dosage=HDS-force` of unphased dosages, some males' uncertain dosages on X were halved, with no notice.
People without a dosage got somebody else's on any chromosome, or the import stopped at an `HDS` above 1.

**Cause.** plink2 2.00a3.5 writes pairs of other samples' values as `HDS` in such a file. Its `GT` and `DS` are right. Where `GT` was missing, cofit
took the ploidy from the length of `HDS`, and where `DS` was missing too, the dosage.

**Fix.** Beside a `DS`, an `HDS` counts only if its sum agrees. A pair that agrees by chance does not outweigh the record's haploid calls.
In a file whose header names plink2 and no later merge, a sample with neither a call nor a `DS` is missing in a record that has `DS`.
A second outside test found that a merge before plink2 was taken for a later one. plink2 copies its lines above the `##FORMAT` lines, and those no longer count.

**Cost.** None was measured. Such a BCF that has been merged, or has lost its header, needed [a later fix](faulty-bcf-of-plink2.md).

**Test.** `other_samples_hds_in_a_bcf_from_plink2_is_not_used`, `a_merge_before_plink2_does_not_make_its_hds_count`,
`a_merge_after_plink2_keeps_the_hds_of_another_batch` and `an_hds_shows_the_ploidy_only_if_it_agrees_with_ds` in
`crates/genotypes/tests/genotypes/haploid_scale.rs`.
