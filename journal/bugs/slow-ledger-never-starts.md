# With two coordinators, neither started on a ledger that was slow to read

**Status.** Fixed.

**Found by.** An outside test of the ledger.

**How it showed.** The events took 14 seconds to read from PostgreSQL. A lone coordinator served after 15 seconds, and two never did.

**Cause.** One of several coordinators gives up after ten seconds, so that it cannot hold the lead while its database hangs. The read then began again at the first entry.

**Fix.** Events are applied page by page. After the ten seconds the coordinator resigns, and goes on reading with no limit. A limit that has cost a term is doubled
for ten minutes, since a single large entry can take longer too.

**Cost.** If a database hangs again within those minutes, the hand-over takes twice as long.

**Test.** `two_coordinators_start_however_slowly_their_database_reads` in `testing/attacks`.
