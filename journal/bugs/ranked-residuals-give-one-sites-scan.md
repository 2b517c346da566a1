# With `--rint-residuals`, a further covariate gave one site's scan

**Status.** Fixed.

**Found by.** An outside test of the disclosure rules.

**How it showed.** Sites of 3,000, 30 and 30 people lacked the covariate. The difference of the two scans had a correlation of 0.984 with the large site's own scores.

**Cause.** The covariate moved everybody's residual a little, so no site took the two traits for versions of one, and their difference was not weighed.

**Fix.** Two columns are also versions if their difference has under a tenth of their variation, among the people whom both have.

**Cost.** See [the measurements](../unknown-means-held.md#combinations-and-controls).

**Test.** `slightly_other_residuals_do_not_hide_a_large_site_that_is_left_out` in `crates/disclosure`.
