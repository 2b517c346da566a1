# Rounding split equal times, ranks and bounds

**Status:** Fixed.

**Found by:** An outside test of the further analyses.

**How it showed:** With an exit time of `age_in + years`, Cox rows were up to 1.9e-3 from `coxph`.
Ranks and filters of `chol - hdl` were wrong too.

**Cause:** Times, ranks and bounds were compared to the last bit.

**Fix:** All use `are_tied`, which allows a relative 1e-12. A difference of tied numbers is zero.
A tolerance from the column's scale was rejected, since it would merge distinct tiny values.
Only residuals use one, their median size, since a residual near zero has the rounding errors of the others.

**Cost:** Not measured.

**Test:** `rounding_does_not_order_equal_times`, `rounding_splits_no_ties` and `residuals_of_zero_are_tied_across_levels`.
