# An id that R wrote as `1e+05` drops its person

**Status.** Open.

**Found by.** An outside test of the input files.

**How it showed.** `N` is one too small.

**Cause.** Such an id is not compared as a number. This comes from reading the code.

**Fix.** None yet. Proposed: compare it as one.

**Cost.** None so far, since nothing has changed.

**Test.**
`tests/known_issues/test_phenotype_files.py::test_an_id_in_scientific_notation_does_not_drop_its_person`,
which is expected to fail.
