# A record without ALT is read as a deletion

**Status.** Open.

**Found by.** An outside test of the input files.

**How it showed.** `A .` at the position of a listed `AT>A` gives everyone at the site two copies of the
deletion.

**Cause.** The known allele is compared with both listed alleles, for indels too. This comes from reading the
code.

**Fix.** None yet. Proposed: match only the allele that the file's orientation makes REF.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_genotype_files.py::test_a_record_without_alt_is_not_a_deletion`, which is
expected to fail.
