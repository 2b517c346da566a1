# One scan's lost rows blocked every look-up

**Status.** Fixed.

**Found by.** An outside test of lost disks.

**How it showed.** The database and every keeper had lost one scan's rows. `cofit lookup` was silent for a minute, and then failed without any scan's rows.

**Cause.** The coordinator reported the loss as a passing fault of the whole request, so the client repeated it.

**Fix.** The reply says which scans have lost rows. The command writes the others and then fails, as an export does, and replaces no file. Rows that an absent site may have are still awaited.

**Test.** `test_a_look_up_names_a_scan_whose_rows_are_lost_and_gives_the_others`.
