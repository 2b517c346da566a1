# A person gets another family's line

**Status.** Open.

**Found by.** An outside test of the input files.

**How it showed.** It happens where an IID occurs once in each file, under different FIDs.

**Cause.** A unique IID matches whatever its family. This comes from reading the code.

**Fix.** None yet. Proposed: do not match two different families.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_phenotype_files.py::test_nobody_gets_the_line_of_another_family`, which is
expected to fail.
