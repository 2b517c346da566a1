# Two diseases of the same people could differ in one person outside a batch

**Status.** Fixed.

**Found by.** Random attacks on the disclosure checks.

**How it showed.** Two diseases differed in the people of one batch, and in one other person. Both scans ran. At the variants that the batch lacked, the difference of their scores had a correlation of 0.9999997 with that person's dosages.

**Cause.** Among the people who have calls, two binary traits were left to the rule for cases and controls. That rule looked only at pairs whose cases were closer than their analysed people, and those were equal.

**Fix.** [The subtraction check](../subtraction.md) treats every column alike.

**Test.** `test_two_diseases_do_not_differ_in_one_person_outside_a_batch`, and `no_planted_difference_passes` in `crates/disclosure`.

Scans that are made for the purpose can still [hide the difference from that check](copies-hide-the-nearest-column.md).
