# A few people who left before the first event held a Cox scan

**Status:** Fixed.

**Found by:** [The review of Cox regression](../review-of-cox.md#smaller-faults).

**How it showed:** Of 15 ordinary scans, 2 were held under `standard`, and 9 under `strict`.

**Cause:** People at risk at no event were not analysed. The hold was right, since the scan's allele frequencies differed from everybody's by their genotypes.

**Fix:** They stay, as in `coxph`, unless they are over a tenth of their site. The check of the cumulative hazards still holds times that single them out.

They then count as carriers, which is why their share is limited. Keeping them but not counting them was rejected, since two scans' counts of carriers would differ by their rare variants.
A site that loses over a tenth can still differ from an earlier scan in a few people, and is then rightly held. Those 15 scans were not run again.

**Cost:** `N`, the frequencies and the fill of missing dosages can differ from release 0.3.0's.

**Test:** `test_one_person_who_leaves_early_does_not_hold_a_scan` and `test_times_that_only_take_one_person_out_of_a_logistic_scan_are_held`.
