# A file of females loses X

**Status.** Fixed.

**Found by.** An outside test of the fixes to input files.

**How it showed.** It happened to a merge of two arrays of which one had few variants on X, and to 20 variants with only
`DS`.

**Cause.** The number of people without a homozygous call was expected as if everyone were called everywhere. A file
with only `DS` kept X only if it showed doubled males.

**Fix.** Each person's chance counts only the variants at which they have a dosage. A file with only `DS` keeps X if at
most 30% of females would have no homozygous value, and the people who have none exceed that by at most 5% of all.

**Cost.** On a few dozen variants with only `DS`, halved males who are about a tenth of the people [can now
pass](halved-males-on-few-variants.md). On fewer or rarer variants, females still lose X, with a notice, until `GT` or
`HDS` is added.

**Test.** `females_from_merged_arrays_keep_x` and `females_without_calls_keep_x` in
`crates/genotypes/tests/genotypes/ploidy.rs`.
