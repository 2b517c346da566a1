# A new copy of the charter without its comments is taken for an old one

**Status.** Fixed.

**Found by.** An outside test of the check for old copies, in one run.

**How it showed.** After `min_carriers` was amended to 30, a new copy with no comments and a value of 40 was refused as "made before a change that it would undo".

**Cause.** An edit overwrites the copy's newest edition, so only a comment says from which edition the copy was made.

**Fix.** The check now compares what the editions say on each subject, such as one rule or one member's name. A copy without the comment counts as old only where it says what an earlier edition said.
One that goes back to exactly that is still refused, since an old copy can have the same text. The message now says that the comment is missing.
A first version knew members by their current keys, and an outside test hid an old address behind a rotation. They now go by their first keys.

**Cost.** An old copy without comments, in which the same rule was given a third value, sets that value.

**Test.** `test_a_new_copy_without_comments_may_change_what_the_last_amendment_did` and `test_a_rotation_in_an_old_copy_without_comments_hides_no_change`.
