# One test depended on the order of tests, and six on the date

**Status.** Fixed.

**Found by.** A review of the tests for dependence on chance.

**How it showed.** `test_a_withdrawal_does_not_stop_a_scan_that_leaves_the_person_out` hung when it ran after certain other tests of
its file. Six tests of the consortium that release 0.2.0 left failed with the programs' clocks set 400 days ahead, and would have
failed in every run from 5 February 2027 on.

**Cause.** The tests of edited files share a site, and list some withdrawals without a line break. If `s1p3` was listed in that way,
the later entry `s1p33` made it look cut short, so the site rightly waited for its operator. The order of the file avoided that by luck.

The consortium of 0.2.0 has a scan that no site has taken up yet, and its request expires after 30 days.

**Fix.** The tests of edited files withdraw only people with the longest ids, none of which begins with another. From 2 February 2027
on, the tests of 0.2.0's scans set the programs' clocks back to 1 February. No assertion has changed.

**Cost.** None.

**Test.** The first test passes in the order in which it hung. The others pass with the clocks set back by a day.
