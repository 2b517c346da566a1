# One provisional indel costs a file its mirrored indels

**Status.** Open. It is fixed unless a provisional indel has a listed mirror.

**Found by.** An outside test of [the fix for files that plink2 corrected in part](corrected-insertions-end-doubt.md), which had caused it.

**How it showed.** Sequenced calls with the true REF were joined with a few array variants from a BED, one of them an indel. All mirrored pairs were left out,
with a notice, although their REF was stated. No row was wrong.

**Cause.** Only provisional indels could end the doubt about an order by frequency, and one is too few.

**Fix.** In part. That holds only if a provisional indel has a listed mirror. Otherwise all indels count, as before. If one has, the doubt still covers the whole file.
Undoing the rule would exchange mirrored indels with no notice, which is worse. Keep the array's variants in a file of their own.

**Cost.** In such a VCF or BCF, the indels that have a listed mirror are read once more.

**Test.** `a_provisional_indel_without_a_mirror_costs_no_pair` in `crates/genotypes/tests/genotypes/shared_positions.rs`, and
`a_provisional_indel_with_a_mirror_costs_no_other_pair` there, which is expected to fail.
