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

Later failures:

- `test_a_store_is_confirmed_once_its_index_can_be_written` hung once. Its log is that of a program without the fix, so an outdated build is the likely cause. Six repeats passed.
- `a_scan_gets_the_same_rows_while_sites_keep_restarting` failed in every run from 8f3c7f9a to e5f77a16, and passed again unchanged after further changes to the rounds of an admission. A sweep of its pause from 0.7 to 2 s on ff9175c3 showed why it is so sensitive.
  A restart in a job's last step repeats that whole job: the other sites have by then stored its record or its null fit, so their early rounds differ and must not be replayed.
  Pauses of 1.2 and 1.4 s meet that once and take 15 s, against 9 to 11 s beside them. At 0.8 s every repeat meets it, since the test's restarts are exactly periodic. Any change in a job's length moves those pauses. The old commits were not traced. That cause [is fixed](restarts-delay-admission-by-chance.md).
- A test of rotations locked a site out 15 ms after all had restarted, and so met [a known issue](restart-needs-every-site.md). `separate_charters` now waits until the sites count.
- `in_the_bodies_of_a_postgres_without_data_checksums` once could not start its server, whose log was not kept. The likely cause is that its port was chosen before `initdb`, from a range that the Python tests use too. The ranges no longer overlap.
- `test_exports_are_unchanged_and_verify` once asked for the status of 0.2.0's held scan while the sites were checking it again. It now waits for that scan's outcome.
- `nothing_private_leaves_a_site_and_every_planted_leak_is_found` once got an unconfirmed status, in a debug build at a load of 160. The error named no site, so a round of the sites had taken over five seconds, while too few had not been missing for that long.
  The test holds and kills sites just then, and takes any such error for a failure. It neither amends the charter nor retires a scan, so that day's changes to the ledger do not run in it. This comes from reading only.
- `test_nodes_are_stopped_although_their_locks_are_not_seen` once found two processes after `local down`, at a load of 400. Their ids were no node's. The coordinator's two helpers for SQLite end only when they see their pipe break, so the test now allows those ten seconds, and the nodes none.
- `test_a_large_site_reads_several_chunks_at_once_and_changes_no_row` once waited in vain for twenty reads ahead. The audit log showed that the scan had begun 108 of the list's 125 chunks before it was held, so only 17 were left. Its list now has the 40,000 variants of that module's other tests.
- `test_a_hung_site_is_lost_before_one_that_restarts` once blamed the restarting site, at a load of about 300. The test kills that gateway a second after each start. If it then never gets as far as the scan's job, the other site is never asked for the work on which it hangs,
  and the status is true. That comes from reading, and is not proved. The test is unchanged.

## Known issue: Smaller broken promises, rank 100

**A few tests once failed on an overloaded machine,** for causes that were not proved.

**Meanwhile.** Keep `target/test-failures` if it does.

**Shown by.** none
