# A scan of a rare trait with a site covariate can be held

**Status.** Open.

**Found by.** An outside test of faults and upkeep.

**How it showed.** It happens if the covariate separates people at one or two sites, and the trait was scanned
without it. A rebuild does not help.

**Cause.** The site leaves the [separated people](separation-missed.md) out, so the two scans do differ in who
is analysed at that site alone.

**Fix.** None. The hold cannot simply be lifted, since the difference is real: `N_CALLED` and `ALT_FREQ` of the two scans give the separated
people's allele counts, and those people are all controls or all cases of one site. Counting them in those columns would not help. Their weights in the
fit are zero in one scan and not in the other, so the scores differ by their sum too. An approval with that site's consent runs the scan, and the
message says so.

**Cost.** None so far, since nothing has changed.

**Test.**
`tests/known_issues/test_stuck_scans.py::test_a_site_covariate_that_separates_people_does_not_hold_a_scan`,
which is expected to fail.
