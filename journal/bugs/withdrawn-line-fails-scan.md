# A withdrawn person's line can fail a scan

**Status.** Fixed.

**Found by.** The fix for [withdrawn people's values](withdrawn-values-still-used.md).

**How it showed.** Text in a numeric column of that line is an error, although the value is never used.

**Cause.** Every line was parsed before anybody was left out.

**Fix.** On the line of somebody who has withdrawn or is not genotyped, a value that cannot be read, or on which the two
files disagree, is missing. Readable values stay, because the disclosure checks compare a column with what it was before
a withdrawal.

**Cost.** The files are parsed again after a withdrawal.

**Test.** `tests/e2e/test_doubtful_phenotypes.py::test_the_line_of_a_withdrawn_person_does_not_fail_a_scan`, and
`crates/phenotypes/tests/files.rs`.
