# A separated level stays in N at a site without cases

**Status.** Open.

**Found by.** An outside test of the fit.

**How it showed.** A level of a shared covariate had no cases, and one site had none either. `N` was 6,714 and `ALT_FREQ` 0.197572, where the people outside the level give 6,592 and 0.191748. `BETA` and `SE` were right.

**Cause.** The people without weight are set aside, and their covariates cleared, before the shared separation is found. `Separation::leave_out` keeps their list as it is.

**Fix.** None has been tried in the program. The separating direction is known only up to each site's intercept, which a site without cases does not have. A rule by the names of emptied levels would mend `--cat-covar`, but not a 0/1 covariate such as sex.
A general one needs the sites to agree on the direction's value among the people who remain, and the oracle needs the same definition.

## Known issue: Wrong answers, rank 92

**`N`, `N_CALLED` and `ALT_FREQ` include a separated level's people at a site or in a batch without cases,** although the other sites' people of that level are left out. `BETA`, `SE` and the tests are right.

**Meanwhile.** Leave the level out with `--keep-if`.

**Shown by.** `test_a_level_without_cases_is_out_of_n_at_a_site_without_cases`
