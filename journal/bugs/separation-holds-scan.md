# A scan of a rare trait with a site covariate can be held

**Status.** Open.

**Found by.** An outside test of faults and upkeep.

**How it showed.** It happens if the covariate separates people at one or two sites, and the trait was scanned
without it. A rebuild does not help.

**Cause.** The site leaves the [separated people](separation-missed.md) out, so the two scans do differ in who
is analysed at that site alone.

**Fix.** None, because today's rows need the hold. In a test, a batch had eight controls and no case at one of five sites. Once the scan was approved, `N_CALLED` and `ALT_FREQ` of the two scans gave
those eight people's exact allele count at all 30 variants. An approval with that site's consent runs the scan, and the message says so.

Counting the separated people in those two columns would hide that sum. But they weigh nothing in the fit, and would then count as people by whom two scans differ: a filter that drops nine of them and one
other person would pass the distance check, while the two fits differ in one. So it would take a second set of people in every check, and would change what `N` means in published rows.

**Cost.** None.

**Test.** `test_a_scan_is_held_since_it_would_show_the_people_whom_a_batch_separates` shows the subtraction.
`tests/known_issues/test_stuck_scans.py::test_a_site_covariate_that_separates_people_does_not_hold_a_scan` is expected to fail.

## Known issue: Smaller broken promises, rank 50

**A scan of a rare trait with a site covariate can be held.** It happens if the covariate separates people at one or two sites, and the trait was scanned without it. A rebuild does not help.

**Meanwhile.** Merge the levels that have no cases, or have the scan approved.

**Shown by.** `test_a_site_covariate_that_separates_people_does_not_hold_a_scan`
