# Some faults leave no trace in a file

**Status.** Open for the faults that further evidence could show. The others are a [stated limit](../../docs/limits.md).

**Found by.** A review of the documents against the promises.

**How it showed.** A changed bit can still be a genotype, a `.fam` can be reordered, a code can lie among
the true values, and a phenotype file that was never seen whole can be [cut in its last
value](first-file-cut-in-last-value.md) so that it looks like other values of its column.
The [checks between sites](../../docs/quality-control.md) miss many such errors.

**Cause.** The faulty file is also a valid file of other data.

We ran bcftools 1.16, PLINK 1.9, plink2 and pandas on pairs of inputs with different truths, and compared the outputs' checksums:

| one input | the other | steps | outputs |
|---|---|---|---|
| `T>A` on the other strand | a sound `A>T` with the opposite calls | `norm -c s --no-version` | equal |
| `C>A` with `GT` and `DS` | a sound `A>C` with the same cells | that, and `annotate -x FORMAT/GT --no-version` | equal |
| the same | the same | `norm -c s`, and plink2's export as BGEN | equal |
| the same | the same | `norm -c s`, and plink2's `dosage=DS --make-bed` | equal |
| `T>A` on the other strand, for a false `strand` | a sound `A>T` with the opposite calls | PLINK 1.9's `--make-bed` | equal |
| an insertion that most people have, for a false `ref` | its mirror deletion, which few have | the same | equal |
| the same, for a falsely stated REF | the same | that, and plink2's `--real-ref-alleles --export vcf` | equal |
| a BED with its last bit changed | one in which a person has the other genotype | plink2's `--make-bed` | equal |
| a BED whose `.fam` was sorted | people who have each other's genotypes | the same | equal |
| a missing value, written as 99 | a true 99 | pandas's `to_csv` | equal |
| a last value of 115, cut to 11 | a true 11, without a final line break | the same | equal |

The last pair differs if the sound file ends its last line, as pandas's does. Sound files from other tools need not.

**Fix.** No reader can tell the two apart without a checksum from the file's source. Comparing people or sites finds many of them: [reversed variants](../learning-the-vote.md), [faults of one batch](../slices-of-people.md), and [reversed columns that have a trend](../comparing-columns.md#trends).

Evidence from outside the faulty bytes could show more, and none of it has been tried. An import could stop if many recorded sexes contradict X, or if one set of people is homozygous REF at many common variants.
Frequencies and linkage of the site's ancestry in the variant list would show most false declarations, and tell an indel from its mirror image.
[People who are at two sites](people-at-two-sites.md) have a page of their own.

**Cost.** None so far, since nothing has changed.

## Known issue: Wrong answers, rank 55

**Some faulty files are read as sound, and give wrong rows with the status `OK`, although they could be found.** They are a `.fam` in another order whose sexes contradict X, and calls that a tool made up for scattered people or a small batch.

**Meanwhile.** Compare checksums after each copy, and use the files from before any step that fills in calls.

**Shown by.** `test_people_in_another_order_than_their_genotypes_are_not_scanned`, `test_calls_that_were_filled_in_for_scattered_people_are_not_used`

## Known issue: Wrong answers, rank 70

**A false declaration of REF or the strand is obeyed if it passes [the import's tests](../../docs/input-rules.md#tests), and so is an indel's falsely stated REF.** The effects of those variants then have the wrong sign at that site, unless the vote finds them.

**Meanwhile.** Check each site's alleles against a reference panel of its own ancestry before the import.

**Shown by.** none yet

## Known issue: Smaller broken promises, rank 15

**A file of unknown REF loses [most indels](../../docs/input-rules.md#which-variant-a-record-is),** and a panel can lose some under a list that is not anchored.

**Meanwhile.** Anchor the list, and import files that state their REF.

**Shown by.** `test_a_file_of_unknown_ref_keeps_a_deletion`
