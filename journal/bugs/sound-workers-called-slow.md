# Sound workers are called slow after a start

**Status.** Fixed.

**Found by.** A run on 127 machines, in the [unreleased work](../../experiments/unreleased-work/README.md) that
followed 0.2.0.

**How it showed.** A gateway that had restarted named nearly all of its workers as slow within 20 s.

**Cause.** A worker's first task includes preparing its designs, so whoever had answered fewer tasks looked
slower.

**Fix.** The first answer of each kind is not counted. A later scan's preparation still is.

**Cost.** A slow worker is named one task later.

**Test.** `the_time_for_preparing_does_not_make_a_worker_with_fewer_tasks_slow`. Without the fix, a worker as
fast as another is judged at 41% of its speed.
