# Offsets come from REGENIE's old folder

**Status.** Open.

**Found by.** An outside test of the input files.

**How it showed.** After another run of REGENIE there, a scan uses another trait's predictions.

**Cause.** The absolute path in the list wins over the file beside the list. This comes from reading the code.

**Fix.** None yet. Proposed: prefer the file beside the list.

**Cost.** None so far, since nothing has changed.

**Test.**
`tests/known_issues/test_phenotype_files.py::test_offsets_do_not_come_from_the_folder_that_they_were_copied_from`,
which is expected to fail.
