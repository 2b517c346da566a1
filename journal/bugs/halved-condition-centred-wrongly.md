# Close proxies were wrong beside a halved conditioning variant

**Status.** Fixed. No release had it.

**Found by.** An outside test of [the exact means](cautious-no-convergence.md).

**How it showed.** A scan with `--x-males 0/1` was conditioned on an autosomal lead and on a variant of X that three women lacked. The lead's close proxies were off by 1e-4 for height, and by 0.67 in large units.

**Cause.** The variant is filled with its mean before males are halved. Its exact form took the fill for the mean of the halved column, and so left the design's span.

**Fix.** A conditioning variant has an exact form only if that moves its fill by no more than rounding. Other scans keep the cautious rule.

**Test.** `test_close_proxies_are_right_beside_a_halved_variant_that_some_women_lack`.
