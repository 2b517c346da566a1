# Haploid dosages are halved or doubled after bcftools has changed the calls

**Status.** Fixed.

**Found by.** An outside test of the clients.

**How it showed.** After `bcftools +setGT`, or `bcftools merge` of files with different variants, some haploid dosages on X, Y and MT were
half or twice what they should be, with no notice.

**Cause.** plink2 writes a haploid dosage near one half as `0/1`, with `DS` on the diploid scale. `+setGT` makes that `./.`, which was doubled
like `.`, or kept the whole record from being doubled if it was above 1. And the `./.`, `0/0` or `0` that a merge writes for an absent person
counted as evidence of the ploidy.

**Fix.** A haploid person's `DS` beside `./.` has its own scale, which is learnt from its values in the file. A `GT` without a dosage no longer
outweighs those that have one. If many haploid people have both scales beside `./.`, or a low `DS` beside `0/0` where others are haploid, the
site leaves that chromosome out, with a notice.

**Cost.** None was measured. A file in which every call was overwritten with `0/0` looked diploid, until [a later fix](halved-males-after-calls-are-lost.md).

**Test.** `removing_calls_changes_no_dosage`, `the_calls_that_a_merge_gives_to_absent_people_change_no_dosage` and
`diploid_calls_over_haploid_dosages_cost_their_chromosomes` in
`crates/genotypes/tests/genotypes/haploid_scale.rs`.
