# Sites that keep restarting can delay a scan's start more than its test allows

**Status.** Fixed.

**Found by.** A change that added two rounds to the freeze, and so moved the submission in `a_scan_gets_the_same_rows_while_sites_keep_restarting`.

**How it showed.** The test restarts a site every 1.5 s of virtual time, and allows three times the calm 6.3 s. With a wait before the submission, and nothing else changed, the scan took these times. Its rows were always right.

| wait, ms | 0 | 100 | 300 | 700 | 1,500 | 4,000 |
|---|---|---|---|---|---|---|
| seconds | 22.4 | 13.5 | 13.5 | 9.2 | 22.3 | 22.4 |

**Cause.** A restart in a job's last step repeated that whole job. The other sites had stored its record or its null fit by then, so their early rounds
differed and could not be replayed. Restarts at a fixed period could meet that step again and again.

**Fix.** A site [keeps a job's task](../surviving-tasks.md) even after it has signed, and signs again after one more round. A site that has signed may leave
without ending the attempt. At six phases of the restarts, the scan then took 7.9 to 9.3 s. Only a site that is stopped between storing the result and
delivering its signature still makes the job start afresh.

**Cost.** None was measured.

**Test.** `a_plan_that_the_sites_have_signed_is_signed_again_after_one_more_round` in `testing/attacks`.
