# A Cox scan's report calls hazard ratios odds ratios

**Status.** Fixed.

**Found by.** An outside test of the clients.

**How it showed.** The table of leads headed them "OR".

**Cause.** The heading was fixed.

**Fix.** It follows the model.

**Test.** `test_the_report_of_a_cox_scan_has_hazard_ratios`.
