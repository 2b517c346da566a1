# Some faults leave no trace in a file

**Status.** A [stated limit](../../docs/limits.md).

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
People who are at two sites could be found by their genotypes, but only by comparing something of each person between the sites. We have not designed that.

**Cost.** None so far, since nothing has changed.
