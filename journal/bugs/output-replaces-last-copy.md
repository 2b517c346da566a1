# After an accepted loss, an export or a report replaced the last copy

**Status.** Fixed.

**Found by.** An outside test of the clients.

**How it showed.** All disks went back to before a study, and the loss was accepted. The same commands then replaced the only copy of 600
signed rows. A report of 30,000 rows was replaced by one of 3,579.

**Cause.** Only an export of the same scan id was protected. Reports, figures, loci and look-ups were never checked.

**Fix.** One rule, in `report/src/export/last_copy.rs`, serves all of them. After a loss, a file is replaced only if it shows that it was
written since, or that it is an export of the same, complete scan. A look-up learns of losses from a scan, so it still replaces
its table if the ledger has no scan left at all.

**Cost.** After a loss, a report or table never replaces a file, even a later one. Modification times were rejected as evidence, since
copying changes them. A look-up that replaces a file makes one more request.

**Test.** `tests/faults/test_last_copies.py`.

An outside test of the fix found that `lookup` still emptied its table if the loss had left no scan. It now replaces nothing then (`test_a_ledger_without_scans_does_not_empty_a_look_up`).
