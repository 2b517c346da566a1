# A sound scan is refused for a covariate that goes with a coded one

**Status.** Open. It came with the fix for [people who were left out for a code](coded-people-left-out.md), `68aa4c1a`.

**Found by.** An outside test of this release's fixes.

**How it showed.** Only cases took a drug, which had the undeclared code 9999. The response to it was another covariate, which only two of five sites
knew outside a case series. The scan was held, and after the approval refused, because the response "is not shared". The build a648cea completed it
on the right people. With two or three such drugs, 2 of 100 drawn cohorts were refused that a648cea had fitted. No row is wrong.

**Cause.** The search goes without the drug, and so leaves out only the series. The response then varies at two sites, and the shared-covariate test comes before the fit
that would leave out all who took the drug. [The earlier fix](partial-separation-refuses-scan.md) counts the sites only for covariates that have a code.

**Fix.** None yet, and none was tried. The sites would have to count for every covariate, and then choose which coded ones to put back. Declare the code in `recode.txt`.

**Cost.** None so far.

**Test.** `tests/known_issues/test_codes.py::test_a_covariate_that_goes_with_a_coded_one_is_not_left_to_two_sites`.
