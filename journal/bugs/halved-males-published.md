# Halved males on X are published

**Status.** Open.

**Found by.** An outside test of the input files.

**How it showed.** Males written as `0/1` for one copy count half. There is only a warning, and none in a PGEN
or beside some haploid males.

**Cause.** Only VCF and BCF are surveyed, a few haploid males cancel the finding, and a finding leaves nothing
out. This comes from reading the code.

**Fix.** None yet. Proposed: survey the decoded dosages, and leave the records out.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_genotype_files.py::test_halved_males_are_not_used`,
`tests/known_issues/test_genotype_files.py::test_halved_males_in_one_batch_are_not_used`, which are expected
to fail.
