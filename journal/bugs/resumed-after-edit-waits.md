# A cancelled scan that is resumed after an edit waits for its site timeout

**Status.** Fixed.

**Found by.** `bench/promises --fill-disks --seed 81531`, at `60b49111`. It depends on timing.

**How it showed.** A site corrected its phenotypes, and a running scan was then cancelled and at once resumed. The site declined every job, since it no longer had the scan's columns, and the load gave up waiting.
Its message named the cause and the remedy.

**Cause.** A site deletes its copy of the columns when it hears that a scan has ended. In other runs that load went on, presumably because the resumption came first.

**Fix.** A site notes that a scan was once cancelled. If it then has neither the copy nor files that give the same columns, the scan fails at once, says why, and keeps its rows.
An edit of other columns does not stop it. A site that has lost its copy by a fault still waits for the old files.

We did not let the copy outlast a cancel. Participants' records would stay for 30 days, outside any limit on disk space, and the scan would wait as before after those.

**Cost.** To resume such a scan, the site must put the old files back first.

**Test.** `test_a_cancelled_scan_that_is_resumed_after_an_edit_does_not_wait` in `tests/e2e/test_edited_files.py`.
With the fix, that command ran 309 scans under 70 faults to its end, and every promise held.
