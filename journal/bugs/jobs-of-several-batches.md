# A job of several batches was rejected, or ended its scan early

**Status.** Fixed.

**Found by.** Reading the schedule, before giving a week such jobs. Neither fault was seen in a run.

**How it showed.** It concerns passes of up to four long scans. A site would reject the job in which a late scan wrapped around the end of the genome. And a scan would end as `incomplete` if its last job to finish
deferred a variant, but none in its first batch. No row was wrong, and `cofit scan resume` would have added the rest.

**Cause.** The job listed its batches in the order in which they were taken, and sites require ascending ones. The schedule asked whether a scan had finished after each of the job's batches, and not after all.

**Fix.** The parts are sorted, and a scan is reviewed once for each job.

**Cost.** None.

**Test.** `a_job_that_wraps_around_lists_each_scans_batches_in_ascending_order` and `a_scan_has_not_finished_if_only_a_later_part_of_its_last_job_defers_a_variant`, in `cofit-coordinator`.
