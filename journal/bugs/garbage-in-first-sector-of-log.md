# Garbage in the log's first sector loses every commit in the log

**Status.** Fixed.

**Found by.** An outside test of this release's fixes.

**How it showed.** After a crash, the first 512 bytes of the embedded ledger's log were garbage. A backup had
none of the log's entries, and `ledger repair` recovered none and succeeded. Garbage across the log's last two
transactions passed `ledger check` and `ledger backup`.

**Cause.** Without the log's header, the recovery took the salts of the first frame, whose header is in the
same sector. Damage was told from a torn write only by a valid frame after a frame that commits, and garbage
can take either.

**Fix.** The salts come from the first frame whose checksum holds. A second commit, or a page that is written
twice, now also shows that a later transaction had begun. See [the later fix](damage-at-end-of-log.md).

**Cost.** A very large transaction that a power cut tears may be reported as damage until the next start.

**Test.** `garbage_in_the_first_sector_of_the_log_loses_no_later_commit` and
`garbage_that_hides_the_last_two_transactions_is_not_taken_for_a_torn_write` in
`crates/ledger/tests/ledger/damage.rs`.
