# An old database's cancel made a site delete a resumed scan's columns

**Status.** Fixed.

**Found by.** Reading the code.

**How it showed.** A scan was cancelled and resumed, and a gateway restarted. The coordinator's database then went back to between the two. Before the sites had refilled it, the gateway was told that the scan had ended, and deleted its columns. After an edit of the phenotypes, those are the only copy.

**Cause.** A link waited for a verified ledger only when it opened. It then showed the ends of scans from whatever the coordinator had read.

**Fix.** Ends are shown only while the ledger is verified. The signed cancel itself may still be shown, which is harmless: a site obeys only the highest number, and the resume follows.

**Test.** `test_an_old_databases_cancel_does_not_cost_a_resumed_scan_its_columns` in `tests/faults/test_setting_aside.py`.
