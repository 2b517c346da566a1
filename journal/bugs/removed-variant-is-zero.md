# A sequenced file gives a zero at some places that it lost

**Status.** Open.

**Found by.** The design of the rule for absent variants.

**How it showed.** A rare variant was removed from one site's genomes, and its 24 carriers there counted as homozygous REF. [The design](../absent-variants.md#what-the-rule-cannot-see) lists the other forms.

**Cause.** A file looks the same whether a variant has no carrier or has lost its record. Leaving the batch missing [erased true signals](variant-of-cases-erased.md).

**Fix.** None is known that needs only these files. Each batch's filtered records, or its depths as in a gVCF, would decide it.

**Cost.** None so far.

**Test.** `tests/known_issues/test_absent_variants.py`, which is expected to fail.

## Known issue: Wrong answers, rank 45

**Under `absent = "ref"`, people are homozygous REF at a variant under 5% that quality control removed from their file.** So they are in a short stretch or a small gene of their targets that was not read, at a variant that a file of merged batches has no record of, and in a pool whose annotations predate all of the site's people. If cases and controls differ in that, it can give a false hit.

**Meanwhile.** Call and filter cases and controls together, `exclude` the variants that quality control removed, declare a BED file of the regions that were really read, and annotate the present files.

**Shown by.** `test_a_rare_variant_that_quality_control_removed_is_no_zero`
