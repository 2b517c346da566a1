# The summary corrupted an export to standard output

**Status.** Fixed.

**Found by.** An outside test of the clients.

**How it showed.** With `--out /dev/stdout`, the summary overwrote the first bytes or followed the last, and the exit code was 0.

**Cause.** Both went to the same file.

**Fix.** If the output file is standard output, the summary goes to standard error. `cofit variants` and `cofit impute` had the
same fault.

**Cost.** None.

**Test.** `test_standard_output_gets_only_the_export` in `tests/faults/test_export_files.py`.
