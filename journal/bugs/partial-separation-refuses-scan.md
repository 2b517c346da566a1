# A sound scan was refused halfway through its separation

**Status.** Fixed. It came with the fix for [people who were left out for a code](coded-people-left-out.md), `68aa4c1a`.

**Found by.** An outside test of that fix.

**How it showed.** A case series was one covariate. Another was a drug that only cases took, with the undeclared code 9999. Outside the series, only two of
five sites had people who took it. The scan was held, and after the approval refused, because the drug "is not shared". The build before completed it. No row was wrong.

**Cause.** The search went without the coded covariate, and so left out only the series. The next fit would have left out those who took the drug.
But the shared-covariate test comes before each fit, and the drug now varied at only two sites.

**Fix.** That test has to stay, because the fit's totals of the drug would be those two sites' own. So the sites avoid that set of people. They count at how many sites
each coded covariate would still vary. If it is one or two, they search again with that covariate, and use the result only if the covariate then varies at no site.
A trace of it can then have moved nobody who stays, which is how the wrong people were left out before.

Such a scan is still refused if that search does not separate everybody who has the covariate. A later fix covers a covariate that [has no code](uncoded-covariate-refuses-scan.md).
Declare the code in `recode.txt`.

**Cost.** A separation that does without a coded covariate takes one more round, which reveals those counts of sites. Rarely it takes one more search.

**Test.** `test_a_coded_covariate_is_not_left_to_two_sites_if_it_separates_all_who_have_it` in `tests/e2e/test_separation.py`.
