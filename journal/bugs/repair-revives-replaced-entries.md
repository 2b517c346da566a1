# A site's repair put replaced entries in the place of sound ones

**Status.** Fixed.

**Found by.** A review of the repair that reads every page by itself.

**How it showed.** In a unit test, a site's 40 entries were replaced by another history's, and the root page of their table was zeroed. The repaired log had none of the 40 present entries, though all their pages were sound. The hash chain would show the gap, so this cost a copy and gave no wrong answer.

**Cause.** Free pages, and those of the table `set_aside`, hold former entries with valid checksums. The first row that was found for a place took it.

**Fix.** An entry that was ever set aside fills only a place up to the head that no other has taken. Skipping the free pages would not do, since their list can be damaged too, and the other table's pages are in use.

**Cost.** One look-up for each entry of a repair.

**Test.** `a_repair_does_not_bring_back_a_replaced_tail_from_free_pages` in `crates/site/src/ledger_copy`.
