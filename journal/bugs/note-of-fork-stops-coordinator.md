# The note of a forked charter stopped a coordinator that could have followed the sites

**Status.** Fixed. No release had the bug.

**Found by.** An outside test of [the notes of the charter](damage-hides-revocation.md).

**How it showed.** The entry of an edition that the sites had accepted was damaged. A coordinator was started once with an old file that had been amended,
and rightly refused to serve. With the plain old file it then served nobody either, until it had the newest file or the ledger was repaired.

**Cause.** The first start left its fork in a note, which later starts took in. A coordinator on another branch does not learn editions from the sites.

**Fix.** A coordinator does not move on to a noted charter under which it would refuse to serve. It takes that charter's revocations once it has
the lost edition. The note is still written, since it may be the only copy of those revocations.

**Cost.** After the sites have taught the lost edition, the fork's revocations take up to a second to apply, like those of any new note.

**Test.** `test_the_note_of_a_fork_does_not_keep_a_coordinator_from_following_the_sites` in `tests/faults/test_damage_and_revocations.py`.
