# Under `standard`, some differences of scans still isolate a few people

**Status.** Open.

**Found by.** Attacking [the fix for strata](strata-leave-one-person.md) on paper.

**How it showed.** Two versions of a trait or covariate that differ in one person at each of three sites both pass, and
give those people's summed genotypes. An analyst can make such versions with ranks, although [only in coarse
steps](../review-of-formulas-and-ranks.md#a-leak-through-ranks).

**Cause.** The distance check of `standard` covers who is analysed, and no other column. It also misses a combination of
several sets that has fractional coefficients, has a term with people outside the new scan's sites, or that no site can
single out because it has fewer people than the history has sets. It skips a set whose bits a site has lost and whose
files have changed since, until a rebuild.

**Fix.** Only [for traits of equally many people that are equal at some site](../closing-leaks.md#versions-of-a-trait). Comparing the values of other columns is what `strict` does. Adjusting a rare trait for
a covariate with a few missing values drops a few cases, so that holds [45% of ordinary scans at 30,000
people](../disclosure.md#the-share-of-scans-held).

**Cost.** None.

**Test.** `two_traits_may_not_differ_in_one_person_at_every_site` in `crates/disclosure/tests/checks/one_person.rs` is
expected to fail.
