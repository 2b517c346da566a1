# A Cox scan and a few logistic ones showed the case who is alone at risk

**Status.** Fixed.

**Found by.** [A review of Cox regression](../review-of-cox.md#leaks).

**How it showed.** With a time of three values, two logistic scans gave the first two risk sets' scores. The rest of the Cox score gave 59 of one case's 60 genotypes.

**Cause.** `standard` compares no combinations of traits.

**Fix.** The outlier check holds a scan if a site has at most 20 event times, with two events each on average, and under five people at risk at one.
With more times, the attack needs a scan of each large risk set. So each site regresses the cumulative hazards on those scanned sets that keep people of equal hazard together.
The distance check holds whichever scan first leaves one to nine people in all, be it the Cox scan or a logistic one.

**Cost.** We simulated 100 traits with events in a tenth of the people at 14 sites. On ages in whole years, a limit of 100 times held 97 at 30,000 people and 100 at 620,000. The limit of 20 held 2 and none. On up to 15 years of follow-up, neither held any. The regression holds nothing unless risk sets have been scanned.

**Test.** `test_three_scans_do_not_show_the_case_who_is_alone_at_risk` and `test_many_logistic_scans_do_not_leave_the_case_who_is_alone_at_risk`.
