# A Cox scan left out a site where all had the event, and failed for a separated event

**Status:** Fixed.

**Found by:** [The review of Cox regression](../review-of-cox.md#smaller-faults).

**How it showed:** Without a site of cases only, `BETA` was up to 0.05 from `coxph`. A scan failed if everybody in some level had the event,
or if a small site's covariates predicted one.

**Cause:** The scan analysed the people of the event's logistic model. A partial likelihood needs no controls, and is monotone in other directions.

**Fix:** In that logistic model, an event is now half a case and half a control. It then separates only people whose hazard tends to zero.
Its weights still do not depend on the outcome. Duplicating each event as a control would have opened cross products of the events alone.

Each site also searches the differences between its events and those at risk with them for a separating direction of its own covariates.
The limit along it is a stratified model, which the site fits. Letting the coefficient grow was rejected, since rounding errors then become a covariate.

A shared covariate that orders events exactly still fails the scan, with that reason.

**Cost:** With site covariates, each admission, plan and design takes a local search more. It was not timed.

**Test:** `test_a_site_where_everybody_has_the_event_is_analysed`, `test_a_small_site_whose_only_event_has_its_largest_covariate_is_fitted`,
and `tests/e2e/test_cox_limits.py`, whose reference finds the limit by a linear programme over all pairs. With 150 traits, all 300 of its scans agreed.
A first version centred the columns only on medians, which missed constant combinations and failed 6 of 140.
