# `--chr PAR1` scanned all of X

**Status.** Fixed.

**Found by.** An outside test of the clients.

**How it showed.** `PAR1`, `PAR2`, `XY` and `25` each selected every variant of X, in a scan and in the web page's search.

**Cause.** Regions were compared by the key that matches records between files, which is X for all those names.

**Fix.** Those names select only variants that the list calls pseudoautosomal. A range that starts after X, or ends in one of
those regions, is rejected, since PLINK orders them differently.

**Cost.** On a list that calls everything X, those names are now an error: give positions.

**Test.** `test_a_pseudoautosomal_name_selects_only_that_part_of_x` in `tests/e2e/test_reporting.py`, and the tests in
`crates/web/src/search.rs`.
