# Two Cox scans whose times rank a few people differently show one person's genotypes

**Status.** Fixed.

**Found by.** An outside test of the disclosure checks.

**How it showed.** Two columns of times put everyone in the same order, but for one person at each of three sites, whom the second censored just after the first events. Under `standard` both scans were published without an approval. The difference of their scores gave 200 of 200 genotypes of one of the three, with a few weights that were fitted on the true genotypes.

**Cause.** From reading the code: the three are still at risk at some event, so both scans analyse the same people. The comparison of two scans holds a difference at one site, but passes one at three.

**Fix.** The martingale residuals are traits, and [the comparison of versions](few-people-in-other-differences.md) counts only the people who carry their difference. One person's time moves everybody's residual a little, which used to count as many people.

**Cost.** None beyond that rule's.

**Test.** `test_two_columns_of_times_do_not_show_one_persons_genotypes`.
