# A site of five people failed a logistic scan with `--site-pcs`

**Status:** Fixed.

**Found by:** An outside test of earlier leads.

**How it showed:** The scan failed for a vast value, and advised transforming a component that cofit had computed.

**Cause:** Among so few people, several have the same value of a component, but for rounding. That difference was taken for the spread of its ordinary values.

**Fix:** Computed components are never taken to have extreme values. In other covariates, values that differ only by rounding count once. That alone did not fix it.

**Cost:** None.

**Test:** `test_sites_that_their_components_separate_add_nothing`.
