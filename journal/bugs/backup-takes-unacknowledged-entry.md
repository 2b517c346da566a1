# A backup during a partition can take an entry that was never acknowledged

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** Every later backup into that folder fails.

**Cause.** A backup copies up to the newest entry of the furthest member, which cannot know whether that entry
was acknowledged. Stopping at the watermark would drop acknowledged entries from a backup of the last member.

**Fix.** Entries beyond the backup's watermark give way once the sites have witnessed other entries in their
place. They are kept in the backup's table `set_aside`.

**Cost.** Until the sites have witnessed a newer entry, a backup into that folder still fails.

**Test.** `a_backup_gives_up_entries_only_if_they_were_never_witnessed_and_others_were` in
`crates/ledger/tests/ledger/damage.rs`.
