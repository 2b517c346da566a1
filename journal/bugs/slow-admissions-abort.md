# Two slow admissions abort each other

**Status.** Fixed.

**Found by.** An outside test of faults and upkeep.

**How it showed.** Scans on overlapping `--sites` end `incomplete`, and blame a sound site.

**Cause.** A job gave way once another had waited 15 s, although it was making progress. The coordinator took
that for a decline by the site that gave way.

**Fix.** A job gives way only if it has itself had no total for 15 s. That time doubles until some job
finishes, so rounds that are slower still cannot make two jobs take turns for ever. Giving way is a reply of
its own, after which the job starts again and no site is charged.

**Cost.** The protocol has a new reply. A scan waits for the whole of another's slow admission.

**Test.** `a_slow_job_keeps_the_history_and_a_stuck_one_gives_way` and
`jobs_with_very_slow_rounds_do_not_give_way_for_ever` in `crates/site/src/gateway/history_lock.rs`, in virtual
time.
