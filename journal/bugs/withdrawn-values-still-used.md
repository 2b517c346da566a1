# Withdrawn people's values were still counted, and decided scans

**Status.** Fixed.

**Found by.** An outside test of a consortium's upkeep.

**How it showed.** `cofit traits` counted 100 cases who had withdrawn, and one withdrawn person's stray value made a later scan
fail.

**Cause.** Listing the traits and choosing a scan's model used every sample. For the list that was deliberate, so that two lists
would not show one person's traits.

**Fix.** Both now see no values for those who have withdrawn. The list also leaves out ten others at that site, drawn anew at each
withdrawal, so two lists differ by at least eleven people. A withdrawn person's line is still parsed, so text in a numeric column
fails a scan until the line is deleted.

**Cost.** The list's counts are up to ten lower for each site that has a withdrawal. Such a site matches its samples to lines
again for each scan.

**Test.** `test_a_withdrawn_persons_values_decide_nothing` in `tests/e2e/test_withdrawals.py`.
