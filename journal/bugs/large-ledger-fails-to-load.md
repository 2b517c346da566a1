# A large, sound ledger on a slow PostgreSQL server could fail to load

**Status.** Fixed. No release had it.

**Found by.** A measurement of [the fix for damaged kinds](damaged-kind-hides-event.md).

**How it showed.** A ledger had 600,000 batches, and its server was allowed to run for about a hundredth of the time. A coordinator that started said "no answer
in time; is a replica up?" for three minutes, until one of its tries happened to be quick enough.

**Cause.** Since that fix, a read of the events visits every row of its range, but it kept the limit of 10 seconds for a statement that returns little.

**Fix.** The limit grows with the range, by half a millisecond for each entry, as that of the count before it already did. The same ledger then loaded
in two minutes, and no statement ran out of time.

**Cost.** If the server hangs during a coordinator's first read, that takes longer to notice: five minutes at 600,000 entries.

**Test.** `the_events_of_a_large_ledger_on_a_slow_disk_can_be_read` in `crates/ledger/tests/ledger/postgres.rs`.
