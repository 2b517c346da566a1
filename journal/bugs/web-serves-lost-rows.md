# The web page serves rows after their loss was accepted

**Status.** Fixed.

**Found by.** An outside test of the clients.

**How it showed.** The ledger had 4,087 rows of a scan, and the page's download 20,000. Its report did not name the loss.

**Cause.** The page's copy of a scan only ever added rows, and kept its first description.

**Fix.** Each request compares the ledger's recorded losses and the scan's approvals with those that the copy was made
under, and loads the scan afresh if they differ.

**Cost.** An open scan is loaded again after a loss or an approval.

**Test.** `tests/faults/test_rollbacks.py::test_the_web_page_drops_its_rows_when_their_loss_is_accepted`.
