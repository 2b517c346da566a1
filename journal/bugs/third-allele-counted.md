# A third allele is counted as the effect allele

**Status.** Open.

**Found by.** An outside test of the input files.

**How it showed.** Where the list has `A>G` and the site `G>A,T`, copies of T count as G.

**Cause.** The dosage is two less the copies of A. This comes from reading the code.

**Fix.** None yet. Proposed: count the record's REF, or leave it out.

**Cost.** None so far, since nothing has changed.

**Test.**
`tests/known_issues/test_genotype_files.py::test_a_third_allele_is_not_counted_as_the_effect_allele`, which is
expected to fail.
