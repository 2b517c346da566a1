# A worker's replies had no bound, and could block its site

**Status.** Fixed.

**Found by.** Outside tests of scheduling and of the fits.

**How it showed.** With thirty Cox scans and 330 levels of a site covariate, a reply exceeded 1 GiB. The worker lost its link, rejoined and got the same request, and no other scan got a row.
With fewer levels, a worker took three times its `memory_mb`, and a gateway nearly three times its `peer_memory_mb`.

**Cause.** Each row's sums have a matrix over the site's own columns, of which the coordinator's window knows nothing. One request held all the tasks on a chunk.
A worker also kept no memory for the program itself, or for preparing a wide design.

**Fix.**

- The gateway measures each task with its reply. It divides evaluations above 4 MiB, merges tasks only up to 16 MiB, and keeps those in flight to a share of the worker's memory. Both ends wait while their link is full.
- A batch job reserves its rows' memory at the gateway before it asks for their sums. Without room it answers how many such rows would fit. The coordinator then counts each for that share of its window, and makes smaller jobs.
- A worker's designs leave room for the program, the messages and the preparation of one wide design.
- A task that three workers have left with is sent alone, and after six its job is declined with that reason.

**Options that failed.** With only the requests bounded, a worker with `memory_mb = 150` still took 183 MB. Three others were ruled out on paper. Jobs that wait for memory can deadlock across sites.
Reserving a matrix for every row in advance would slow the default method, in which few rows need one. The plan's total of all sites' columns overstates fourteen equal sites' matrices over a hundred times.

**Cost.** A site that runs out of room tells the coordinator a power of two, which hints at its number of columns. The jobs that did not fit are computed again, and their scans then share fewer reads.
A worker has up to 64 MB, and 160 MB a thread, less for designs and chunks. It prepares designs of over 30 columns one at a time. Speed was not measured.
A polygenic source scan cannot be divided, so one that does not fit ends its link, and its status names `peer_memory_mb`.

**Test.** `test_a_site_stays_within_its_memory_although_one_batchs_sums_exceed_it`, `a_scan_for_which_a_gateway_has_little_room_ends_without_holding_up_another`
and `only_the_job_whose_task_keeps_ending_the_worker_is_declined`.
