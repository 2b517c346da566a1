# A sound scan with two coded covariates was refused

**Status.** Fixed. No release had it.

**Found by.** An outside test of this release's fixes.

**How it showed.** Only cases took two drugs, each with the undeclared code 9999. The scan was held, and then refused because the second drug "is not shared". No row was wrong.

**Cause.** [The earlier fix](partial-separation-refuses-scan.md) put the first drug back into the search. That left the second at two sites, and nothing counted again.

**Fix.** The sites count and search again until no coded covariate is left at one or two sites.

**Cost.** One more round of counts, and up to one more search for each coded covariate.

**Test.** `test_a_second_coded_covariate_is_not_left_to_two_sites_by_the_first` in `tests/e2e/test_separation.py`.
