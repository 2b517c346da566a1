# How a coordinator's database heals

Once the sites kept the ledger, the database no longer had to survive anything. About 1,700 lines had served damaged copies, by
parsing SQLite's pages and log, correcting single bits, and keeping notes in leases. A guard of 1,900 lines had made Patroni
[keep every commit](ledger-elections.md). Both are deleted. One rule is left: whatever fails its hash is missing, and is fetched again.

## Decisions

| question | options | choice |
|---|---|---|
| Where does a batch's digest go? | a column of `entries`; a table of bodies; a table of digests | The last. SQLite reaches a later column only through the body's overflow pages, and a table of bodies would have left old and new rows in two places. |
| When do old batches get digests? | in the migration; on every read; in the background | The background check stores them, since it reads everything anyway. Until then a read computes them. A migration would have delayed the start by the ledger's size. |
| What protects indices, counts and claims, which no hash covers? | rebuild them in memory from the log; compare them with each other | Reads compare them, and the background check finds the rest. An index in memory trusts nothing, but every start would read the whole log: 17.6 million entries after a thousand scans. |
| What does damage cost? | mend the entry in place; replace the database | Only rows are mended in place. A write to a damaged tree can destroy sound rows, so anything else sets the database aside. |
| Where do missing rows come from? | the keepers; also the database that was set aside | That database first. It may have rows that no site had received yet, and it needs no network. |
| How does a term fence? | in a token's high bits; by releasing all leases; as a field | A field, which an append compares with the database's term. A holder renews its lease and goes on. |
| Is a failed read damage? | wait ten seconds, as before; try twice | Twice. A wrong verdict now costs a refill and some disk, and no data. |

`backup`, `restore` and `repair` share one copier of verified entries. A copy now stops at a damaged event, where it used to go on.
The price is paid by an earlier release's ledger with a damaged entry: it cannot be uploaded, and is not served until it is repaired.

## What went wrong

- The first check did not read the new table on PostgreSQL. The test of random damage found that at once.
- An import would have failed on a ledger in which 0.2.0 had published a variant twice, as reading the triggers showed. Imported batches now skip that constraint.
- The coordinator took a database for damaged only after two faults within a minute, which two checks of a large one would never give. A check's verdict now counts by itself.
- A repair first walks both copies without writing. With seed 789 the second walk, on a new connection, read a damaged page differently, and left half of the ledger behind. Both walks now use one connection.
- A check called one failed read damage, since SQLite reports both alike.

Random damage has been tried with 1,500 seeds on SQLite and 150 on PostgreSQL. Seed 789 was the only failure among those beyond the suite's.

## Speed

These are medians and ranges of three runs of `cargo run --release -p cofit-ledger --example load -- URL`, on an idle AMD EPYC with 32 cores.
One scan of 9 million variants has 17,579 batches and 422 MB. The rows came from the database that was set aside, so no network is included.

| seconds | embedded | PostgreSQL |
|---|---|---|
| append one batch at a time, at `e75d93ed` | 18.6 (18.3 to 20.1) | 24.7 (23.2 to 26.5) |
| the same at `0ce6a5a3` | 13.5 (12.0 to 14.0) | 27.3 (25.4 to 33.2) |
| import the log | 0.79 (0.74 to 0.81) | 7.2 (6.8 to 9.7) |
| fill in the rows | 5.5 (5.2 to 5.7) | 26.2 (25.1 to 27.3) |
| check the database | 0.73 (0.72 to 0.76) | 1.9 (1.6 to 2.1) |

An embedded append now syncs once, and not three times. PostgreSQL's writes one more row, and may be a tenth slower.
The embedded database imported 100,000 entries in 4.7 s (4.2 to 5.2). By extrapolation, the log of 30 scans takes 25 s there.

On PostgreSQL it extrapolated to nearly four minutes, because triggers ran for each entry and each claim. An import now computes the chain in one loop, and inserts
the entries, digests and claims as three sets, with the triggers off for that transaction. For the same 17,579 entries, the server's CPU time fell from 2.13 s (2.13 to 2.14)
to 0.37 s (0.37 to 0.42). These are three alternating runs under `log_statement_stats`, on a busy machine and a RAM disk, so they cannot be compared with the table. The wait
on a real disk has not been measured again, and filling in the rows is unchanged.
