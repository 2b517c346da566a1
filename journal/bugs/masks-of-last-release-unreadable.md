# A scan that 0.5.0 had run with masks could not be read

**Status.** Fixed. No release had it.

**Found by.** Reading the changes to the snapshot of stored types before storing consortia of 0.5.0, and separately an outside test of the clients.

**How it showed.** After the upgrade, not even the ordinary rows of a scan with `--masks` could be exported.

**Cause.** Publishing masks in parts gave the record two more fields and another key in the ledger, without a new format. The snapshot was renewed, and no stored consortium had masks.

**Fix.** The record is in format 2, and converts format 1 to the only part of one. The first part keeps the old key, and states the number of parts, so no reader depends on how a release divides them.

**Cost.** None.

**Test.** `test_its_rows_masks_and_fits_are_unchanged` in `tests/upgrade/test_further.py`.
