# Commands panicked on an output name that is not UTF-8

**Status.** Fixed.

**Found by.** An outside test of the clients.

**How it showed.** `scan results`, `report` and `loci` wrote the file and then panicked.

**Cause.** `json!` unwraps a path's conversion to text.

**Fix.** The name is converted lossily for the summary, also in `lookup`, `qc` and `demo`.

**Cost.** None.

**Test.** `tests/e2e/test_scan_names.py::test_the_name_of_a_file_need_not_be_utf8`.
