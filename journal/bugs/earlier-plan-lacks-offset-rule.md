# An unfinished scan of the build 46b0dc8 goes on without the rule for offsets

**Status.** Fixed.

**Found by.** An outside test of this release's fixes.

**How it showed.** That build began a scan whose offsets three of six sites supplied. After the upgrade it published all 100 variants that only one of
those sites carried. The same request, submitted anew, withheld them all.

**Cause.** [The sets of sites that supply an offset](variant-counts-miss-combinations.md) are part of the plan, as is
[the test of a conditioning variant](conditioning-on-withheld-variant.md). Only [the plans of 0.2.0](unfinished-scan-keeps-old-checks.md) were recognised and ended.

**Fix.** [No plan of an earlier build gives any more rows](earlier-plan-keeps-wrong-people.md).

**Cost.** See that page.

**Test.** `the_sites_fit_no_batch_of_an_earlier_plan` in `testing/attacks/tests/protocol/earlier_releases.rs`, and `tests/upgrade/test_earlier_plans.py`.
Their plans have the same format as those of 46b0dc8, but no offsets.
