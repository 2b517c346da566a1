# A separated level stays in N at a site without cases

**Status.** Fixed.

**Found by.** An outside test of the fit.

**How it showed.** A level of a shared covariate had no cases, and one site had none either. `N` was 6,714 and `ALT_FREQ` 0.197572, where the people outside the level give 6,592 and 0.191748. `BETA` and `SE` were right.

**Cause.** The people without weight are set aside, and their covariates cleared, before the shared separation is found. `Separation::leave_out` keeps their list as it is.

**Fix.** The sites now count, for each shared column, whether the separation leaves it constant at 0, 1 or 2. People without weight who have another value there are taken out of `N`.
That covers levels, reference levels, sex in either coding, and a dose that only controls have. The oracle has the same definition.

Applying the separating direction to those people was rejected, since it is known only up to each site's intercept and depends on the search. People without weight whom only a threshold of a measurement or a conditioning variant would separate therefore still count, as the manual says.

The constants follow the direction in the stored separation, so its layout is unchanged. Earlier scans' recipes have none, and keep the people whom they had.

**Cost.** A site with such people computes its columns once more. The round that explains a separation has six counts for each column in place of two.

**Test.** `tests/e2e/test_separated_levels.py`.
