# `LOG10P` missed its bound after a second read in float32

**Status:** Fixed.

**Found by:** An outside test of the fits.

**How it showed:** With 620,000 people, no covariate and many missing calls, up to 9 of 1,536 rows were off by up to 1.5e-4 × (1 + `LOG10P`).

**Cause:** The loss is the difference of two sums of the size Σ |p δ|. People with equal weights and dosages all round the same way, and no bound covered that.
The kernel's test allowed for this error, although the verdict did not.

**Fix:** The loss has a slack, which is an allowance and no proof. A worker reads in float64 if the slack exceeds half of its site's share of the tolerance.
The first fix allowed 1.5e-6 times that sum, and the worst error on the same data was then 9.3e-6. It sent most of rare traits' second reads to float64.
The kernel now [sums only terms of second order](../later-reads.md#a-loss-that-does-not-cancel), and allows 3e-6 times those.

**Test:** `a_second_read_is_within_its_slack_and_every_bound_holds`, and `the_likelihood_ratio_is_within_its_bound_where_all_weights_are_equal`.
