# Some faults leave no trace in a file

**Status.** A [stated limit](../../docs/limits.md).

**Found by.** A review of the documents against the promises.

**How it showed.** A changed bit can still be a genotype, a `.fam` can be reordered, a code can lie among
the true values, and a phenotype file that was never seen whole can be [cut in its last
value](first-file-cut-in-last-value.md) so that it looks like other values of its column.
The [checks between sites](../../docs/quality-control.md) miss many such errors.

**Cause.** The faulty file is also a valid file of other data.

We ran bcftools 1.16 and plink2 on pairs of inputs with different truths, and compared the outputs' checksums:

| one input | the other | steps | outputs |
|---|---|---|---|
| `T>A` on the other strand | a sound `A>T` with the opposite calls | `norm -c s --no-version` | equal |
| `C>A` with `GT` and `DS` | a sound `A>C` with the same cells | that, and `annotate -x FORMAT/GT --no-version` | equal |
| the same | the same | `norm -c s`, and plink2's export as BGEN | equal |

The other cases need no trial. A false declaration or REF is the true one of another cohort with the same file, and a code within its column's range is another person's true value.

**Fix.** None is known. No reader can tell the two apart without a checksum from the file's source.

**Cost.** None so far, since nothing has changed.
