# Three tests failed once on an overloaded machine

**Status.** Open. They have not failed again, and the cause is not proved.

**Found by.** A run of the suite during the work on 0.2.0, whose output was lost.

**How it showed.** The tests of an old backup, of the metrics and of changes of members each failed once.

**Cause.** The test of changes of members held a scan of only 12 batches [by timing](test-held-scan-by-time.md), which would
explain it. It also needs the sites to take a request up within 20 seconds, and still does. For the other two we found no cause.

**Fix.** That scan is longer now, and is held without timing. A failed test keeps its output and its logs. Each of the three then
passed 20 runs of 20 on 32 cores, half of them at a load of 60 to 170.

**Cost.** None.

**Test.** None can show the bug, since no trigger is known and the failures have not recurred. The tests that failed are
`test_results_outlive_every_change_of_members_and_keys`, `test_the_metrics_count_the_work` and
`test_a_backup_that_lacks_results_is_served_only_once_its_loss_is_accepted`, and they run in every suite.
