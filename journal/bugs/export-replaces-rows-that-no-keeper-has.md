# Another scan's export replaces the last copy of rows that no keeper has

**Status.** Open.

**Found by.** An outside test of exports.

**How it showed.** The database and every site's rows were lost. The sites' logs survived, so no loss had to be accepted. A new scan was exported under the name of an old scan's export, and replaced it with exit 0. The old scan then exported none of its 30 rows.

**Cause.** `may_be_last_copy` judges another scan's file only by the accepted losses.

**Fix.** None yet, and none was tried. The export should ask whether the ledger still has the rows of the scan that the file names.

**Cost.** None so far.

**Test.** `test_another_scans_export_spares_rows_that_no_keeper_has` is expected to fail.
