# A repair damaged a sound entry for good

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** An entry with a key was lost, and a coordinator wrote that key again. The repair put the first entry back and
broke the second, after which no scan ran and every backup failed.

**Cause.** The table allows each key once, so the repair added a mark to one entry's key, which its hash covers.

**Fix.** Readers take the mark off where the entry's hash proves that right. Ledgers that a repair has already broken in this way
are sound again.

**Cost.** Earlier releases take such an entry for a damaged one.

**Test.** `a_key_that_was_written_again_while_its_entry_was_lost_is_repaired` in `crates/ledger`.
