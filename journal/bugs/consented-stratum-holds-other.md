# After a rebuild, a consented scan of women can hold the repeat of men

**Status.** Open.

**Found by.** An outside test of this release's fixes.

**How it showed.** The repeat was held by the distance check, although it showed only what the site had consented to. An approval
releases it, but only until the next rebuild that changes the strata.

Since [changed strata are tested despite a consent](changed-sets-not-all-compared.md), there can be more such holds under `standard`. With two traits that a site
lacks and one corrected sex each night, two scans were held after each of three rebuilds, against none before. Of nine orders of scanning, three got more
holds, two fewer and four as many. Six orders under `strict` did not change.

**Cause.** A set that a rebuild has changed is not compared with later changed sets, so the exact combination is missed.

**Fix.** None yet. One was designed and not built: the consenting site would count nobody if swapping a term for the set that it consented against made
the combination exact. But an exact combination passes a set whatever else is close to it, and that other set may have changed without having been
scanned again. The swap would thus widen [an open leak](changed-sets-not-all-compared.md) to spare an approval after each rebuild.

**Cost.** None so far.

**Test.** `a_consented_stratum_does_not_hold_the_other_after_a_rebuild` in `crates/disclosure/tests/checks/changes.rs` is expected to fail.
