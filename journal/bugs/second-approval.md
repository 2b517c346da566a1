# A study can need a second approval

**Status.** Open, but for an outlier in a site covariate, and for a Cox model's residuals.

**Found by.** [A trial of studies](../studies.md#one-approval).

**How it showed.** A trait that one site lacks is held by the pair check. Once that is approved, an outlier holds it again.

**Cause.** The later checks do not run on a scan that an earlier one holds.

**Fix.** The outlier check now tests the site covariates of a scan that the pair or the distance check holds, and the hold names what it finds. That opens only how many sites have an outlier.

The trait and the shared covariates cannot be tested so. Their test pools each site's rounded count, sum and sum of squares, and the earlier scan's admission has opened the same totals.
The sites at which the two scans agree cancel exactly. What remains is the differing site's number of people and standard deviation to within 2.5%, and its mean to a sixteenth of that deviation,
before anybody has approved or the site has consented. The share check's weights subtract in the same way. A scan that is too small is not examined at all, or a filter could look up one person.

A site could test a shared column against its own spread alone. But among five people somebody nearly always has over a quarter of the variance, so a hold in a small stratum would name every column, and an approver
could no longer tell a true outlier.

A near copy of an earlier trait with an outlier is held for the outlier first, and then for its difference at that site. That second hold claimed that the trait had been scanned before, and now names this cause too.

**Cost.** No further round.

**Test.** `test_one_hold_names_a_lacking_site_and_an_outlier_in_a_site_covariate` passes. `test_one_hold_names_a_lacking_site_and_an_outlier_in_the_trait` is expected to fail.

Comparing traits of unlike people added a case, which an outside test found. After a logistic scan of 50 events, a Cox scan that lacked one of them needed two approvals: one for its events, and one for the same person in its martingale residuals.
Those residuals are no longer regressed on a trait beside which the events already need consent. `test_one_approval_covers_a_case_without_a_time` shows that.

## Known issue: Smaller broken promises, rank 10

**A study can need a second approval,** if a held scan then fails a check that could not run before the first.

**Meanwhile.** Read `study status`, and approve again.

**Shown by.** `test_one_hold_names_a_lacking_site_and_an_outlier_in_the_trait`
