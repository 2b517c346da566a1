# A scan that is planned without a withdrawn person fails for that person

**Status.** Fixed.

**Found by.** An outside test of faults under load.

**How it showed.** Somebody withdrew while a `--polygenic` scan was being planned. It was held, released by a rebuild, and planned without that person. Then it failed with "somebody has withdrawn since the scan was admitted".

**Cause.** `Sweeper::sweep` replaces the first attempt's columns by a note that names only the scan. The site goes on reporting that note, and the coordinator applies it to any plan.

**Fix.** The note's name and the site's report carry the columns' digest, and count only against a plan that pins them. Deleting the note would race with a report that is already sent.

**Test.** `test_a_scan_that_is_planned_without_a_withdrawn_person_does_not_fail_for_them`.
