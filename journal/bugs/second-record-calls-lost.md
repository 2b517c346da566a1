# A second record in one file does not fill the first one's missing calls

**Status.** Fixed.

**Found by.** An outside test of the clients.

**How it showed.** Two arrays had other ids for the same SNPs, and were merged into one file. The 120 of 300
people whose calls were in the second record got the mean, with no warning.

**Cause.** Missing calls were filled only from a record in another file.

**Fix.** They are filled from any record that does not contradict the earlier ones.

**Cost.** Stores with such records change, and need a new freeze.

**Test.** `a_second_record_in_one_file_fills_the_missing_calls_of_the_first` in `crates/genotypes/tests/genotypes/coverage.rs`,
and the case `merged_arrays` in `tests/e2e/misleading_files.py`.
