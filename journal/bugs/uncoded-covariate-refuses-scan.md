# A sound scan is refused for a covariate that goes with a coded one

**Status.** Fixed. It came with the fix for [people who were left out for a code](coded-people-left-out.md), `68aa4c1a`.

**Found by.** An outside test of this release's fixes.

**How it showed.** Only cases took a drug, which had the undeclared code 9999. The response to it was another covariate, which only two of five sites
knew outside a case series. The scan was held, and after the approval refused, because the response "is not shared". The build a648cea completed it
on the right people. With two or three such drugs, 2 of 100 drawn cohorts were refused that a648cea had fitted. No row is wrong.

**Cause.** The search goes without the drug, and so leaves out only the series. The response then varies at two sites, and the shared-covariate test comes before the fit
that would leave out all who took the drug. [The earlier fix](partial-separation-refuses-scan.md) counts the sites only for covariates that have a code.

**Fix.** The sites count for every covariate. If only uncoded ones would be left to one or two sites, they try putting back each coded one in turn.
As before, they use the wider separation only if what they put back then varies at no site. The 100 drawn cohorts were not run again.

**Cost.** That round shows the counts of all covariates, as the next fit would. Such a scan takes further searches.

**Test.** `tests/known_issues/test_codes.py::test_a_covariate_that_goes_with_a_coded_one_is_not_left_to_two_sites`.
