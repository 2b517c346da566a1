# PostgreSQL left out an event whose kind was damaged

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** On a server without data checksums, damage covered the `kind` of the entry with a site's withdrawals. Once `ledger repair`
or an administrator had rebuilt the indices, a site on an older disk analysed 99 people who had withdrawn. Only `ledger check` failed.

**Cause.** Events were selected by their kind. Only the old index still had the entry under that kind, so the coordinator never learnt that it
had skipped one.

**Fix.** A read of the events takes every entry that is neither a batch nor a document, and so meets the damaged one. A kind that is changed into
one of those two, as SQL can do, is still noticed only by `ledger check`.

**Cost.** A batch or a document whose kind is damaged now holds up scans until the repair, like a damaged event. The read no longer uses the index
of events. It already visited every row of its range once, under a limit that grows with the range. It now does so twice more, under a fixed limit
of 10 s. An outside test measured the query alone: with 600,000 batch rows (1 GB), a first read of the events took 0.9 s instead of 0.15 ms.
So a huge ledger on a slow disk might fail to load. That was not tried.

**Test.** `an_event_with_a_damaged_kind_is_not_left_out_on_postgres` in `crates/ledger/tests/ledger/damage.rs`.
