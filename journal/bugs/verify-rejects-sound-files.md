# `verify` rejects sound files

**Status.** Fixed.

**Found by.** An outside test of the clients.

**How it showed.** It failed on pandas' empty cells, and when `--scan` gave a name.

**Cause.** Only `NA` counted as missing, and only an id as a scan.

**Fix.** Both are accepted. A further column, such as pandas' index, is still refused, since nobody signed it.

**Test.** `test_a_copy_with_empty_cells_verifies_under_its_scans_name`.
