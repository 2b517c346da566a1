# Missing calls let a conditioned row be one site's

**Status.** Fixed.

**Found by.** An outside test of the rule on sites' shares.

**How it showed.** A lead and its proxies lacked calls in the same people, and each proxy differed from it at one site. Conditioned on the lead, all were published, and `BETA` was those people's trait.
A variant that was tested for dominance given itself was sometimes called `COLLINEAR`.

**Cause.** A site filled the tested variant with its own mean, and the conditioning variant with the pooled one. That left a false residual at every site. A coded scan was also judged collinear by its additive dosages.

**Fix.** The site's regression also has an indicator of the missing calls, so that no choice of their value leaves less. The pooled mean could not be used, since it is opened only after this test. A coded row that fails is `WITHHELD`.

**Cost.** Such proxies are now `COLLINEAR`. No further product is computed for dense records.

**Test.** `test_missing_calls_do_not_hide_that_a_proxy_differs_at_one_site`.
