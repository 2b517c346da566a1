# A withdrawn person's line can fail a scan

**Status.** Open.

**Found by.** The fix for [withdrawn people's values](withdrawn-values-still-used.md).

**How it showed.** Text in a numeric column of that line is an error, although the value is never used.

**Cause.** The file is parsed before the withdrawn people are left out.

**Fix.** None yet. Proposed: do not parse their values.

**Cost.** None so far, since nothing has changed.

**Test.**
`tests/known_issues/test_phenotype_files.py::test_the_line_of_a_withdrawn_person_does_not_fail_a_scan`, which is
expected to fail.
