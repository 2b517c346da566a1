# A damaged PostgreSQL page defeats export, check, backup and repair

**Status.** Fixed.

**Found by.** An outside test of the ledger.

**How it showed.** With data checksums, one flipped bit makes all four say that "a commit may not be
replicated".

**Cause.** Any warning of the server was taken for a failure to replicate. Beyond that, one page failed a read
of many entries, and a row on a damaged page cannot be deleted.

**Fix.** The warning about a page is ignored, so that the error after it is seen. A read that fails is
narrowed down to one entry. A repair rebuilds the indices, and writes the table again without the damaged page
once it has a replacement for every damaged entry.

**Cost.** Such a repair locks the table while it copies it twice, and needs that much room. Not measured.

**Test.**
`tests/faults/test_ledger_damage.py::TestCopying::test_a_damaged_postgres_page_costs_only_its_entries`, and
`crates/ledger/tests/ledger/random_damage.rs`.
