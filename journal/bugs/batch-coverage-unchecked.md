# A batch of people can add nothing unnoticed

**Status.** Open.

**Found by.** An outside test of the input files.

**How it showed.** A batch's file on another build, or a missing file for the males' X, gives those people the
mean.

**Cause.** Coverage is judged for all of a site's files together. This comes from reading the code.

**Fix.** None yet. Proposed: judge it for each file's people.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_genotype_files.py::test_a_batch_on_another_build_is_not_used`, which is
expected to fail.
