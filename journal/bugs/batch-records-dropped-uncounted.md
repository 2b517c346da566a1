# One triploid call or an empty record drops a batch's dosages

**Status.** Open.

**Found by.** An outside test of the input files.

**How it showed.** The whole batch gets the mean at that variant.

**Cause.** The reason is forgotten if another file has the variant. This comes from reading the code.

**Fix.** None yet. Proposed: count it for each file.

**Cost.** None so far, since nothing has changed.

**Test.**
`tests/known_issues/test_genotype_files.py::test_one_triploid_call_does_not_cost_a_batch_its_dosages`, which
is expected to fail.
