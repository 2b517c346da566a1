# A freeze misses the new files of a stopped worker

**Status.** Fixed.

**Found by.** A review of the fix for changed genotype files.

**How it showed.** With one shard's worker stopped, others stood in from their own older files, and a freeze pinned those.

**Cause.** A freeze asked only the workers that were running.

**Fix.** A site declines a freeze while any worker stands in. Scans of the present freeze go on.

**Cost.** A dead machine's shard must be started elsewhere before the next freeze.

**Test.** `test_a_stand_in_does_not_hide_the_new_files_of_a_stopped_worker`.

A freeze also missed an `exclude` that was dropped after a genotype file was removed. `a_dropped_exclusion_is_noticed_beside_a_removed_file` tests that.
