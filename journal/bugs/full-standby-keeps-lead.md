# A standby with a full disk took the lead and kept it

**Status.** Fixed.

**Found by.** An outside test of the ledger.

**How it showed.** The leader was down for twelve seconds, and came back with its whole database. Nothing was served until the standby was killed.

**Cause.** The standby won the election, could not store the log, and tried again for ever in the same term.

**Fix.** Any failure to adopt the log ends the term, and leaves the others five seconds. A coordinator that is behind lets the others go first only once for each
leader, or the two could defer to each other for ever. One that leads with a full disk offers the lead once a minute, if another with its own database is connected.

**Options that failed.** A standby also imported the published log as it grew, without rows, to shorten a takeover. An outside test found three faults, so that was undone.
Its database had no term, so entries whose loss was accepted later passed for a second history. A backup of it added entries without rows to a sound backup, and
`cofit doctor` called it damaged. And it no longer let a coordinator that had the rows go first. Another attempt must store the followed term, and fetch the rows too.

**Cost.** If all coordinators' disks are full, reads pause for an election about once a minute.

**Test.** `test_with_a_full_disk_it_leaves_the_lead_to_the_other` in `tests/faults/test_standby.py`.
