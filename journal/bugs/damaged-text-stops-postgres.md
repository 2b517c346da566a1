# One bit stopped a PostgreSQL ledger with the encoding SQL_ASCII

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** On a server without data checksums that was made under the C locale, one letter of an entry's `kind` lost a bit. Exports hung, and
`ledger check`, `backup` and `repair` failed with "invalid byte sequence".

**Cause.** Such a server checks the text that it sends to a client that asks for UTF-8, and fails the whole statement. That counted as an outage.

**Fix.** A connection to such a database asks for the bytes as they are, which a database in UTF-8 sends anyway. The entry then fails its hash.

**Cost.** None.

**Test.** `text_that_is_not_utf8_costs_only_its_entry_on_postgres` in `crates/ledger/tests/ledger/damage.rs`.
