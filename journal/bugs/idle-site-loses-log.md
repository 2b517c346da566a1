# Damage at a running site is never noticed, and then costs its whole log

**Status.** Fixed.

**Found by.** An outside test of the ledger.

**How it showed.** Three idle sites in turn lost `history_dir`. Each got its rows back but none of its log, while `doctor` said that all was well.
The coordinator's disk then took the ledger with it. With one flipped bit at each site, all three discarded all 160 entries, although every entry had two sound copies.

**Cause.** Only rows were scrubbed, and an idle leader sends nothing. One bad entry set a site's whole log aside, with its promise. A refill read one site only.

**Fix.** Every ten seconds a gateway checks each of its two databases. It empties the write-ahead log, syncs a write, and verifies the next 4 MB without caches.
A damaged log keeps its state and its sound entries, and has a gap. It matches no piece beyond its sound start, so the leader steps back and fills the gap.
A damaged or deleted file is rebuilt from its sound rows, and set aside last. A refill takes each piece from any site.

Resetting a log once a leader has it was rejected, since all sites could reset together. A message that names the missing entries would
save traffic, but the existing mismatch needs no new rule at the leader. If nobody has an entry of the best log for 30 s, its damaged site counts
as empty in the next election, as it did at once before. A published position still stops a ledger that lacks it.

**Cost.** A sync and up to 4 MB of reads for each database every ten seconds. A site is not ready during a rebuild, which needs room for a second copy.
A site still loses a table whose root page is damaged, and a stopped one its log's head and promise if that row is. Either counts as a lost disk.

**Test.** The first three tests in `tests/faults/test_site_copies.py`, and `crates/site/src/ledger_copy/tests.rs`.
