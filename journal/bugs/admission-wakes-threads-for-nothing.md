# An admission of many covariates spent its time waking threads

**Status.** Fixed.

**Found by.** Continuous integration, in which `test_wide_scans_are_admitted_a_few_at_a_time` passed the suite's limit of 300 s for one command. It had done so once before on a loaded machine,
and we had wrongly put that down to the load alone.

**How it showed.** A dry run of 12 scans with 498 covariates on 900 people took 40 s for each scan. Beside other work it took 173 s in all with 0.5.0, and 193 s with the later code. So the test had long been near its limit.

**Cause.** The distance check reads a site's columns 64 at a time, many times over for columns that nearly depend on each other. Each such read went to the pool of threads, although it took microseconds.
The gateway waited for a sleeping thread each time, and the woken threads then spun. `perf` showed over 70% of 850 CPU seconds in the scheduler. The wall time thus depended on how soon the machine runs a woken thread.

**Fix.** A thread takes at least 131,072 values, so a small site reads its columns without the pool. The same dry run takes 82 CPU seconds for its three gateways. The test and its limit are unchanged.

**Cost.** None. A site of over 131,072 people divides the work as before.

**Test.** `a_small_sites_columns_are_read_without_waking_other_threads` in `crates/disclosure`.
