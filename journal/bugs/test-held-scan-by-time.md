# Tests held a scan part done by timing

**Status.** Fixed.

**Found by.** Continuous integration, which failed once in `test_a_site_that_restarted_during_the_scan_is_still_checked`.

**How it showed.** `hold_midway` failed at its last assertion, and not while it waited for the first rows. So rows had appeared, and
the scan had not hung: it was no longer part done.

**Cause.** The function let a paused node run for 30 ms at a time. The whole scan has 24 batches, of which 17 run at once, so a fast
machine, or a test process that is late with its signal, can finish all of them in one burst. Seven tests used the function.
`test_a_running_scan_tells_its_time_left` had a loop of its own with the same fault.

**Fix.** The node and the coordinator now take turns, and never run together. A job then advances by at most one round trip in a turn,
however long the turn lasts. The test looks at the ledger while the coordinator is paused, and gives the node no further turn once a
batch is there. Batches beyond the first window start only after that commit, so they cannot finish. The assertions are the same.

A failed test now also keeps its report and its nodes' logs in `target/test-failures`, and prints how those logs end.

**Cost.** None to the program.

**Test.** The tests that call `hold_midway`. The one that failed then passed 20 runs of 20 on 32 cores, half of them at a load of 60 to 170.
