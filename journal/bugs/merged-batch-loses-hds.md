# A merged batch that has only HDS in some records was missing there

**Status.** Fixed.

**Found by.** An outside test of [the fix for plink2's stray `HDS`](faulty-bcf-of-plink2.md), which had caused it. No release had it.

**How it showed.** Two imputed batches were merged. One had `DS` on the autosomes and only `HDS` on X, Y and MT. Its people were missing there, with no notice.

**Cause.** Any merge was taken for a sign that plink2 might have written other samples' `HDS`.

**Fix.** It now takes a header that names plink2, or an `HDS` that disagrees with its `DS`. In a merged file, the survey compares the two beside calls as well.
Of 72 BCFs from plink2 with 3 to 300 variants, 27 gave a missing person an `HDS`, and all 27 also had one that disagreed.
The header counts because an outside test showed that the survey of a large file can step over every such record.

**Cost.** Such a batch is still missing there if the header names plink2 or the file has an `HDS` that disagrees, as [a faulty batch from plink2](faulty-bcf-of-plink2.md) does.

**Test.** `other_samples_hds_need_not_show_in_a_merged_file_that_names_plink2`, `a_merged_batch_that_has_only_hds_in_some_records_keeps_it` and `other_samples_hds_shows_beside_calls_in_a_merged_file` in
`crates/genotypes/tests/genotypes/haploid_scale.rs`.
