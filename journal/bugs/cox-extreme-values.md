# An extreme covariate failed a Cox scan, or left it without estimates

**Status:** Fixed.

**Found by:** [The review of Cox regression](../review-of-cox.md#smaller-faults).

**How it showed:** Scans failed although a fit exists. Eleven of 336 with extreme values completed with only `NO_CONVERGENCE` rows, which their test accepted.

**Cause:** Running totals of the hazards overflowed or cancelled. The columns were also whitened by the logistic weights, so Cox's information could be smaller than the unit in which it travels.

**Fix:** Where running totals lose digits, each risk set is centred on its largest hazard. The null fit whitens the columns by its own information at every step.
If any site has extreme values, all rounds are full and each fit goes on longer, because one person's information can make a fit look converged.
Dropping such people from the risk sets was rejected, since a variant can reverse the sign of their covariate's coefficient.

A variant could also give an outlier a large hazard that the null fit did not. Its light rounds then diverged, so such a round is now taken back.
[One case remains](cox-variant-reverses-extreme.md).

From about a billion times the others' spread, the columns have too few digits, and the scan fails with that reason.

**Cost:** A centred round adds each person about log T times, for T event times. It was not timed. Ordinary scans keep their light rounds.
In single runs on a loaded machine, `bench/cox.py --people 100000 --sites 5 --variants 1000` gave 2.2 and 9.3 core-hours before, and 1.8 and 9.7 after.

**Test:** `test_a_first_event_with_an_extreme_covariate_is_fitted`. `tests/e2e/test_cox_extremes.py` now needs every estimate of a completed scan, and lets none fail up to 1e7.
