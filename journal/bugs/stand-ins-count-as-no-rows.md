# A complete scan had no rows on the restored copy of a damaged ledger

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** A lost page held a scan's last two batches. On the restored copy the scan had 0 published rows, and its export
succeeded with none of the 57 sound batches.

**Cause.** A backup leaves a blank entry for each that it cannot read. The count is trusted if the two newest batches agree, and
two blank ones do.

**Fix.** A batch without variants proves nothing, so the hashed batches are counted.

**Cost.** None on a sound ledger.

**Test.** `the_stand_ins_for_unreadable_batches_do_not_count_as_no_rows` in `crates/ledger`.
