# Another scan's export replaced the last copy of rows that no keeper has

**Status.** Fixed.

**Found by.** An outside test of exports.

**How it showed.** The database and every site's rows were lost. The sites' logs survived, so no loss had to be accepted. A new scan was exported under the name of an old scan's export, and replaced it with exit 0. The old scan then exported none of its 30 rows.

**Cause.** `may_be_last_copy` judged another scan's file only by the accepted losses.

**Fix.** Before any output replaces an export, it fetches and verifies the rows of the scan that the file names. The file stays if some are missing. A scan's status would not do, since it counts the rows that were published, and not those that are left.

**Cost.** Replacing another scan's export downloads that scan too. A scan that the ledger does not list may be another consortium's, so its export is protected only after an accepted loss. [Reports and tables](report-replaces-last-copy.md) came later.

**Test.** `test_another_scans_output_spares_rows_that_no_keeper_has` in `tests/faults/test_last_copies.py`.
