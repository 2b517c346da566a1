# A scan that is unfinished at the upgrade is not checked again

**Status.** Fixed.

**Found by.** An outside test of the rules for one site's sums.

**How it showed.** Release 0.2.0 began a scan of a trait that varies at one site only. The new program published its other 19,488 rows, although it holds
the same request. A stratum's scan withheld 4,093 of 20,000 variants, against 3,795 by the old rules and 4,098 by the new, with no notice. No estimate is wrong.

**Cause.** The share check and the test of combinations belong to admission and planning, which such a scan has passed. The counts of each group's
carrying sites belong to the batches, and apply from the upgrade on.

**Fix.** Under `standard` and `strict`, a plan of 0.2.0 gets no more rows. The coordinator ends the scan as `incomplete`, keeps its rows and says to
submit it again, and each site declines such a plan's batches itself. A scan that is admitted and planned anew, on other sites, goes on.

That first fix missed a scan that 0.2.0 had admitted and not yet planned, since a stored admission did not show which release made it.
[It now does](earlier-plan-keeps-wrong-people.md), and the sites send such a scan back to be checked again. Plans now end under every policy.

**Cost.** Every unfinished scan that needs a plan of 0.2.0 must be submitted again, even if it would pass. Before, only logistic ones had to be.

**Test.** `test_its_linear_plans_give_no_more_rows_without_todays_checks` in `tests/upgrade/test_stored_formats.py`.
For an admission, `an_earlier_admission_is_checked_again` in `testing/attacks/tests/protocol/earlier_releases.rs`.
