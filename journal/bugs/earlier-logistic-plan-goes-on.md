# A logistic scan that 0.2.0 planned went on from an unchecked null fit

**Status.** Fixed.

**Found by.** A review of the fix for missed separation.

**How it showed.** By reading only: a resumed scan reuses its plan, so it would have published more rows from a null fit that may
have no maximum.

**Cause.** The check of the null fit is part of planning.

**Fix.** Such a plan gives no more rows. The scan ends as `incomplete`, and says to submit it again.

**Cost.** Logistic scans that are under way at the upgrade must be submitted again, although most are sound.

**Test.** `test_its_logistic_plans_give_no_more_rows` in `tests/upgrade/test_stored_formats.py`.
