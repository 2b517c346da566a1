# One unreadable page costs a whole scan and the backup

**Status.** Fixed.

**Found by.** An outside test of the ledger.

**How it showed.** With one zeroed page, a scan exports no rows and a backup copies nothing.

**Cause.** One statement read many entries, and failed for all of them.

**Fix.** A coordinator reads each entry of the embedded ledger by its own number, and finds events and
documents through two indices. Checks and copies narrow a read that fails down to one entry, and then look for
it in the file's pages, without the schema or the tree. An entry that cannot be read leaves an empty one in
the copy, which a repair can replace.

**Cost.** One more lookup for each entry. After damage, a check or a copy reads the file once more. Not
measured.

**Test.** `tests/faults/test_ledger_damage.py::TestCopying::test_a_zeroed_page_costs_only_its_entries`, and
`crates/ledger/tests/ledger/random_damage.rs`.
