# After a rebuild, a consented scan of women can hold the repeat of men

**Status.** Open.

**Found by.** An outside test of this release's fixes.

**How it showed.** The repeat was held by the distance check, although it showed only what the site had consented to. One approval
released it.

**Cause.** A set that a rebuild has changed is not compared with later changed sets, so the exact combination is missed.

**Fix.** None yet. One was designed and not built: the consenting site would count nobody if swapping a term for the set that it consented against made
the combination exact. But an exact combination passes a set whatever else is close to it, and that other set may have changed without having been
scanned again. The swap would thus widen [an open leak](changed-sets-not-all-compared.md) to spare one approval.

**Cost.** None so far.

**Test.** `a_consented_stratum_does_not_hold_the_other_after_a_rebuild` in `crates/disclosure/tests/checks/changes.rs` is expected to fail.
