# The ledger's tables, and a writer that is paused

All figures are from a 32-core machine that was busy with other work (load 75-90).

## Publishing a variant once

The database itself has to refuse a second batch with the same variant, also when hard variants are
regrouped, at 9 million variants a scan.

| option | rows a scan | verdict |
|---|---|---|
| a row per variant under a unique key | 9,000,000 | not built: an index entry per 40-byte result |
| ranges under an exclusion constraint | 18,000 plus two per hard variant | not built: SQLite has none, and a rare trait shreds the ranges |
| one bitmap per scan, updated | 1 | not built: rewrites 1.1 MB a batch, and is not insert-only |
| 64 variants a row, a trigger refusing overlaps | 141,000 plus the regrouped | chosen: the same on both back ends |

The claims are derived from the entry by a trigger, so a writer cannot forget them. Each batch also
stores its scan's running total, which makes progress one index lookup.

One scan of 17,579 batches of 24 kB, eight to a commit (`cargo run --example load -p cofit-ledger`):

| | append all | read and check all | progress | bitmap |
|---|---|---|---|---|
| SQLite through keepers | 17.4, 13.4, 13.0 s | 0.84, 0.90, 1.21 s | 0.2-0.4 ms | 20-32 ms |
| SQLite in process (run alternately with those) | 13.0, 11.4, 10.2 s | 0.46, 0.71, 0.83 s | 0.3-3.5 ms | 19-25 ms |
| three PostgreSQL members on one disk | 22.8, 18.5 s | 2.0, 2.0 s | 1.4-2.8 ms | 80-104 ms |

The SQLite directory was 425 MB for 422 MB of bodies.

## A coordinator paused with SQLite's lock

Nothing can take a file lock from a stopped process. We guessed that a pause would seldom land inside
a commit. With a writer that does nothing else, the very first SIGSTOP did, in both runs that we looked at.

- Have the waiter kill or wake the holder: it needs rights over another process, and a paused
  coordinator is meant to wake up fenced, not dead. Not built.
- Give up SQLite for a lock-free log of files: the constraints would become our own code. Not built.
- Let child processes (keepers) hold the locks. One reads a whole request before it locks, and unlocks
  before it answers. Chosen: in 100 pauses of a writer, the other always wrote.

Keepers cost 18-33% more time on appends (table above), which is 2-4 s of a scan's minutes. Reads go
through one too, since a reader can be stopped while it recovers the log. If a keeper itself is
stopped in a commit, as when a whole control group is frozen, the others get "unavailable" until it wakes.

## A directory replaced under a running process

An open file outlives its name, so a coordinator would go on committing to a ledger that no longer
exists. Each call compares the inodes of SQLite's three files before and after, and checks that the
ledger has the newest position it acknowledged. SQLite's checkpoint on close is off, because it
removes the log by name, and that name may by then belong to another ledger.

## Backups

A page-level copy would need one tool per back end and would check nothing. The chain depends only on
the entries, so a backup appends them to an embedded ledger and must arrive at the same hash. It is
incremental, and moves a ledger between kinds, at no extra cost. A real scan of 9 million variants
(377 MB) took 4.8 s to back up and 5.7 s to restore, in 89 MB of memory (one run each).
