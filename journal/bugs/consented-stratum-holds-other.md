# After a rebuild, a consented scan of women can hold the repeat of men

**Status.** Open.

**Found by.** An outside test of this release's fixes.

**How it showed.** The repeat was held by the distance check, although it showed only what the site had consented to. One approval
released it.

**Cause.** A set that a rebuild has changed is not compared with later changed sets, so the exact combination is missed.

**Fix.** None yet.

**Cost.** None so far.

**Test.** None yet.
