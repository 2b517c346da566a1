# A row's status could show one site's mean of the trait

**Status.** Fixed. No release had this bug.

**Found by.** An outside test of this release's fixes.

**How it showed.** One site lacked a conditioning variant and 120 close proxies. The `SE` at which their rows turned
from `OK` to `NO_CONVERGENCE` gave that site's mean of the trait to within 15%, from the exports alone.

**Cause.** [The fix for the rounding of the fill](last-digit-of-the-fill.md) let each site say whether the residuals of
its people without a dosage exceeded a limit. If one site alone lacked dosages, the total was its own answer. The limit
differed from row to row, so the rows bisected that site's sum.

**Fix.** No site is asked about its residuals. The rule takes their sum at its largest, from pooled numbers alone.
Requiring three sites with missing dosages would not have been enough, because two of them may lack only one. With site
intercepts, a round still counts the sites that have both calls and missing dosages. If there is none, the intercepts
absorb the fill. That count depends on no value of the trait or of a dosage.

**Cost.** [More rows with missing dosages and a huge `SE` have no estimate](cautious-no-convergence.md). For close
proxies that one site lacks, the limit on `SE` fell to about a third.

**Test.** `test_no_status_shows_the_mean_trait_of_the_one_site_that_lacks_a_variant` in
`tests/e2e/test_uncounted_rounding.py`.
