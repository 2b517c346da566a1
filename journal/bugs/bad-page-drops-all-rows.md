# One bad page, or a read error that passes, drops a site's whole database

**Status.** Fixed.

**Found by.** A review of the ledger's durability.

**How it showed.** With another bad page at each of three keepers, or with read errors that then passed, a coordinator that had lost its disk could not get a finished scan back.

**Cause.** SQLite reports a failed read as corruption, and a site answered any such report by starting an empty database.

**Fix.** The site reads the file without SQLite, and waits while that fails. Only damage that remains starts a rebuild, which copies every row that passes its hash.
Up to 16 blocks that stay unreadable for 60 checks count as damage too.

**Cost.** A suspicion costs a read of the whole file.

**Test.** `test_a_bad_page_in_every_keepers_rows_loses_no_row` and `test_read_errors_that_pass_cost_the_last_copies_nothing` in `tests/faults/test_site_copies.py`.
