# An output replaced a report or a table that was the last copy of its rows

**Status.** Fixed.

**Found by.** A review of [the same fix for exports](export-replaces-rows-that-no-keeper-has.md).

**How it showed.** The database and every keeper's rows were lost, while the sites' logs survived. Another scan's report then replaced the lost scan's, with exit 0.

**Cause.** Only an export names the scan whose rows the ledger can be asked for. Three neighbours had the same effect. A table that replaced an export kept its sidecar, and so passed for that scan's. `qc` took any page for its own, and `variants` any table that starts like a list. `demo` replaced anything.

**Fix.** A file that names no scan may hold any scan's rows, so it is replaced only while the database lacks none. A table removes the sidecar of the export that it replaces. A command that asks no ledger replaces only its own kind of output.
Naming the scan in each report and figure was rejected, since earlier releases' files would stay unprotected.

**Cost.** One more request when such a file exists. It stays while a refill takes over three seconds, and for good once any rows are lost for good. Damage to the database counts only after a read or the periodic check has found it.

**Test.** The last three tests of `tests/faults/test_last_copies.py`.
