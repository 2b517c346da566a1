# A person gets another family's line

**Status.** Fixed.

**Found by.** An outside test of the input files.

**How it showed.** It happens where an IID occurs once in each file, under different FIDs.

**Cause.** An IID that occurred once in each file matched whatever its family. The columns of a `.loco` file were
matched in the same way.

**Fix.** Where both files name a family and the names differ, the line or column is not used, and scans get a notice. An
FID that is empty, `0`, `NA` or a lone person's IID names no family. If the differing FIDs outnumber the agreeing ones
and the repeated IIDs together, the two files mean different things by an FID, such as a plate, and the IID alone
decides as before.

**Cost.** A person whose FID was corrected in only one file is left out, with the notice, until both agree. A site whose
files were misread now has other columns, so its later scans may be held until a rebuild of the history. The time to
match ids was not measured.

**Test.** `tests/e2e/test_doubtful_phenotypes.py::test_nobody_gets_the_line_of_another_family`, and the unit tests in
`table/matching.rs` and `offsets/mod.rs`.
