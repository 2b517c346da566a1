# A queued scan gave up over hung work that it did not need

**Status.** Open for workers that need over ten seconds for their first answer.

**Found by.** Reading the code.

**How it showed.** A scan that had been queued for its whole timeout behind one hung chunk ended as `incomplete`, although the site could have computed all of its rows.

**Cause.** It inherited the site's silence with 3 s to spare. Only an answer from a worker ends that silence, and the admission and the plan, which ask no worker, usually take longer.

**Fix.** An inherited silence loses a site only once the site has also had time to answer this scan. The plan may take five minutes, and the site may then owe a reply for ten seconds. Neither is more than half of the timeout.

**Cost.** If the workers do hang, each further set of scans is planned and then waits ten seconds before it gives up, where it waited three in all.
A scan still gives up if no worker answers anything within those ten seconds, as when the hung work takes all of their threads.

**What failed.** We gave the workers as long as the plan. Overdue scans are tried four at a time, so a queue behind workers that really hang then drained too slowly.
With a timeout of 300 s, the last of 12 scans ended after 908 s, where `a_queue_of_scans_waits_one_timeout_in_all` allows 375 s. We undid that.

**Test.** `a_queued_scan_does_not_give_up_over_hung_work_that_it_does_not_need` in `testing/attacks`.
`a_queued_scan_waits_for_workers_that_are_slow_to_start_it` in `crates/coordinator` is expected to fail.

## Known issue: Hangs and dead ends, rank 10

**A scan that was queued behind hung work for its whole timeout gives up if the site's workers need over ten seconds to answer it.**

**Meanwhile.** Run `cofit scan resume`.

**Shown by.** `a_queued_scan_waits_for_workers_that_are_slow_to_start_it` in `crates/coordinator`
