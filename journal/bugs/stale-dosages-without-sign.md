# Dosages that bcftools left behind are used if the file does not show it

**Status.** Open.

**Found by.** The measurements for [the related fix](stale-dosages-after-bcftools.md).

**How it showed.** Rows are wrong, with no notice, if alleles were exchanged in a record that has fewer than three homozygous calls, or for a small or poorly imputed batch within it.
They are also wrong if a record was split with one `DS`, and its other part was removed, moved to another position or has the same calls, or if `bcftools view -a` removed one of two ALT alleles.

**Cause.** Without calls, a reversed `DS` is a sound record of another frequency. A few calls that differ from their dosages are what an array's calls beside imputed dosages look like.

**Fix.** None yet. A rule for batches that did not count the calls which fit neither order was built. It left out 229 of 24,990 sound records that had true genotypes beside poor dosages, and was made stricter.

**Cost.** None so far.

**Test.** `tests/known_issues/test_stale_dosages.py::test_a_split_record_whose_other_part_is_gone_does_not_keep_its_dosages`, which is expected to fail.
