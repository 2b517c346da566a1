# Females' uncertain dosages on MT are halved

**Status.** Open.

**Found by.** An outside test of the input files.

**How it showed.** It happens in a VCF from plink2 that has both X and MT.

**Cause.** Ploidy is learnt on X and applied to MT. This comes from reading the code.

**Fix.** None yet. Proposed: survey each chromosome.

**Cost.** None so far, since nothing has changed.

**Test.**
`tests/known_issues/test_genotype_files.py::test_uncertain_dosages_on_mt_are_doubled_for_females_too`, which
is expected to fail.
