# A few people who left before the first event held a Cox scan

**Status:** Open.

**Found by:** [The review of Cox regression](../review-of-cox.md#smaller-faults).

**How it showed:** Of 15 ordinary scans, 2 were held under `standard`, and 9 under `strict`.

**Cause:** People at risk at no event were not analysed. The hold was right, since the scan's allele frequencies differed from everybody's by their genotypes.

**Fix:** None. One was tried and undone: such people stayed, as in `coxph`, unless they were over a tenth of their site.
An outside test of that fix found two leaks. Two scans whose risk sets differed in one person at each of three sites ran unheld, and gave 200 of 200 genotypes of one of them. And the people who stayed counted as carriers, so rows of one carrier at risk were published.
Keeping them but not counting them was rejected, since two scans' counts of carriers would differ by their rare variants.

**Test:** `test_one_person_who_leaves_early_does_not_hold_a_scan` is expected to fail.
