# Haploid people without ALT are taken for diploid

**Status.** Fixed. No release had it.

**Found by.** An outside test of [an earlier fix](haploid-scale-after-bcftools.md), which had caused it.

**How it showed.** plink2 exported 30 rare variants of MT with `vcf-dosage=DS`, and the missing calls were then spelt `./.`. Some uncertain dosages were
halved, and 26 rows were wrong, with no notice.

**Cause.** A certain dosage of 0 is then a call of `0` with no `DS`, which is also what `bcftools merge -0` gives to an absent female. Somebody with no other
haploid call was taken for diploid if he had a low `DS` beside `./.`, and either plink2's `0/1` with a `DS` above 1 or a merge's `0/0`.

**Fix.** A merge writes `0` only where nobody has a diploid call, so a `0` beside such a call outweighs those signs. On Y and MT they count only with a `DS`
above 1.5. A call of `1/1`, or of `0/0` with a `DS`, still shows a diploid person.

**Cost.** None was measured. The signs still decide for somebody on X who has none of those calls in the surveyed records.

**Test.** `haploid_people_without_alt_are_not_taken_for_diploid` and `a_female_without_alt_is_not_doubled_for_the_call_that_a_merge_gives_her` in
`crates/genotypes/tests/genotypes/haploid_scale.rs`.
