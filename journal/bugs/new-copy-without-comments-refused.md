# A new copy of the charter without its comments is taken for an old one

**Status.** Open.

**Found by.** An outside test of the check for old copies, in one run.

**How it showed.** After `min_carriers` was amended to 30, a new copy with no comments and a value of 40 was refused as "made before a change that it would undo".

**Cause.** An edit overwrites the copy's newest edition, so only a comment says from which edition the copy was made.

**Fix.** None yet, and none was tried.

**Cost.** None so far, since nothing has changed.

**Test.** None yet.
