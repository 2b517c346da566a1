# A damaged backup can hide a revocation

**Status.** Open.

**Found by.** A test of [the fix for damage that hid a revocation](damage-hides-revocation.md).

**How it showed.** A backup had lost an edition with a revocation and its endorsement, with their names. It was restored, which named the damage. A coordinator with
an old charter file then served the revoked analyst. No site had accepted the edition.

**Cause.** That fix shows such an edition by a note among the leases, or by its entries' names. A backup has no leases. By the code, names also do not
help if the old file has been amended to as many editions, and damage to the ledger itself can take the note too.

**Fix.** None beyond that one. Backups could carry the notes along, which was not tried. Where the note is lost too, nothing says that the edition existed, and
the only defence would be to stop every export after any unreadable entry.

**Cost.** None so far.

**Test.** `test_a_restored_backup_that_lost_an_edition_lets_no_revoked_analyst_read` in `tests/known_issues/test_revocations.py` is expected to fail.
