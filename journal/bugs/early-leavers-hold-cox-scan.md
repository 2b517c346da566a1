# A sound Cox scan can be held

**Status.** Open.

**Found by.** [A review of the Cox model](../review-of-cox.md#smaller-faults).

**How it showed.** Of 15 ordinary scans on years of follow-up, 2 were held under `standard`, and 9 under `strict`.

**Cause.** People who leave before their site's first event are at risk at no event, and are not analysed. The scan then differs from a scan of everyone in those few.

**Fix.** None, because today's rows need the hold. In a test with one such person among 1,500, the approved Cox scan and the event's logistic scan gave that person's exact genotype at all 30 variants, from `N_CALLED` and `ALT_FREQ`.
A hold by the pair check now names this cause.

Analysing those people would hide that. But they weigh nothing in the fit, and would count as carriers, and as people by whom two scans differ. An analyst can choose them with a filter on the time, so nine of them
could pad a difference of one. Keeping them only where they are under ten allows the same. Earlier Cox scans would also differ from their repeats in just those people, and a rebuild would accept that.

One fix was tried and undone: such people stayed, as in `coxph`, unless they were over a tenth of their site.
An outside test of that fix found two leaks. Two scans whose risk sets differed in one person at each of three sites ran unheld, and gave 200 of 200 genotypes of one of them. And the people who stayed counted as carriers, so rows of one carrier at risk were published.
Keeping them but not counting them was rejected, since two scans' counts of carriers would differ by their rare variants.

**Cost.** None.

**Test.** `test_a_cox_scan_is_held_since_it_would_show_a_person_who_leaves_early` shows the subtraction.
`tests/known_issues/test_cox.py::test_one_person_who_leaves_early_does_not_hold_a_scan` is expected to fail.

## Known issue: Smaller broken promises, rank 60

**A sound Cox scan can be held,** if a few people leave before their site's first event. Its rows would show their genotypes.

**Meanwhile.** Have it approved.

**Shown by.** `test_one_person_who_leaves_early_does_not_hold_a_scan`
