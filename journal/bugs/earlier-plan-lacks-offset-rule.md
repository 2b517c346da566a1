# An unfinished scan of the build 46b0dc8 goes on without the rule for offsets

**Status.** Open.

**Found by.** An outside test of this release's fixes.

**How it showed.** That build began a scan whose offsets three of six sites supplied. After the upgrade it published all 100 variants that only one of
those sites carried. The same request, submitted anew, withheld them all.

**Cause.** [The sets of sites that supply an offset](variant-counts-miss-combinations.md) are part of the plan, as is
[the test of a conditioning variant](conditioning-on-withheld-variant.md). Only [the plans of 0.2.0](unfinished-scan-keeps-old-checks.md) are recognised and ended.

**Fix.** None yet, and none has been built. Such a plan looks just like a new one whose offsets vary at every site. Plans would have to record which
rules they passed, which changes a stored format, or every batch would have to count the suppliers again.

**Cost.** None so far, since nothing has changed.

**Test.** `a_plan_from_before_the_rule_for_offsets_withholds_what_a_new_one_does` in `crates/kernels/tests/pooled/earlier_plans.rs` is expected to fail.
It fits a batch from a model without those sets, since no stored consortium has such a plan.
