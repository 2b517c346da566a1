# A second record in one file does not fill the first one's missing calls

**Status.** Open.

**Found by.** An outside test of the clients.

**How it showed.** Two arrays had other ids for the same SNPs, and were merged into one file. The 120 of 300
people whose calls were in the second record got the mean, with no warning.

**Cause.** Missing calls are filled only from a record in another file. This comes from reading the code.

**Fix.** None yet. Proposed: fill them from any record that agrees.

**Cost.** None so far, since nothing has changed.

**Test.**
`tests/known_issues/test_genotype_files.py::test_the_calls_of_a_second_record_in_one_file_are_not_lost`, which
is expected to fail.
