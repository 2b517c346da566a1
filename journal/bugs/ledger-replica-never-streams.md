# A replica never streamed again

**Status.** Fixed.

**Found by.** An outside test of the ledger.

**How it showed.** A member on a disk from before two failovers stayed on its old timeline. A replica whose disk was
full during a failover kept the former primary's address.

**Cause.** A primary that had been copied lacked the history files of earlier timelines, which a replica asks for.
Patroni did not repeat a write of its settings that had failed. The script repaired a replica only after one particular
error message.

**Fix.** A member writes the missing history files before it is promoted. A replica that makes no progress beside a
primary for 15 s is restarted, whatever the cause, and is copied afresh if that does not help. The random faults showed that a receiver streams for a moment before it
learns that its records are gone, which put off one copy for 100 s. Streaming therefore counts only if the log grows.

**Cost.** A replica whose PostgreSQL gives no answer for a minute is copied, even if it would have recovered.

**Test.** `test_an_old_disk_catches_up_with_members_that_were_copied_since`
and `test_a_replica_that_does_not_stream_is_repaired_whatever_the_cause` in
`tests/faults/test_election_rule.py`.
