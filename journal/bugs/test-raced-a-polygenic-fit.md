# A test had 0.3 seconds to pause a worker

**Status.** Fixed.

**Found by.** Runs of the fault tests with random pauses of up to 2.5 seconds before their commands.

**How it showed.** `test_a_restart_repeats_neither_the_source_scan_nor_a_finished_fit` hung. Its scan had completed before it paused the large site's worker.

**Cause.** The test was wrong. It waited for the small site's fit, and relied on the large site's taking longer. It also killed the small site as soon as its offsets were on disk, which could be before the checkpoint that names them. With delayed system calls, that failed 1 run of 10.

**Fix.** The large site's worker and gateway take turns until the source scan has ended, and the worker then stays paused. The test also checks that this site has no fit when the other restarts, and waits for the checkpoint.

**Cost.** None.

**Test.** The same, which now passes with a pause before every command.
