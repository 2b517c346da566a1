# An id that R wrote as `1e+05` drops its person

**Status.** Fixed.

**Found by.** An outside test of the input files.

**How it showed.** `N` is one too small.

**Cause.** Only plain digits were compared as numbers.

**Fix.** Every rule of matching is tried again with whole numbers in one spelling, for FIDs and IIDs in both files, with
the existing notice. If any id looks rounded, as `1.23457E+11` does, none in scientific notation is matched, since it
could be somebody else's, and a notice says so. The withdrawal list is matched as before, so such an entry still makes
the site wait.

**Cost.** A site whose files were misread now has other columns, so its later scans may be held until a rebuild of the
history.

**Test.** `tests/e2e/test_doubtful_phenotypes.py::test_an_id_in_scientific_notation_keeps_its_person`, and the unit
tests in `table/matching.rs`.
