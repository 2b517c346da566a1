# The web page does not say that a locus was conditioned in other people

**Status.** Fixed.

**Found by.** An outside test of analyses while the data change.

**How it showed.** `--stepwise` gave that notice, and the page showed the same signals without a caveat. It first showed after withdrawals, which now stop the search. It still shows if all carriers of a lead are cases.

**Cause.** Only the command compares a step's people with those of its scan.

**Fix.** `Region` compares the people of its scans, and both the command and the page print its caveats.

**Test.** `test_the_page_says_that_a_locus_was_conditioned_in_other_people` in `tests/e2e/test_signals.py`.
