# A polygenic scan made no progress while sites kept restarting

**Status.** Fixed.

**Found by.** An outside test of the optional analyses.

**How it showed.** Five gateways restarted in turn. A scan of 14 s had no row after 73 s and 24 restarts.

**Cause.** The source scan and the fit were part of one planning job. Each attempt computed the source scan again, and a restarted gateway its fit too.

**Fix.** Each site saves the scores of every 8,192 variants, and its finished offsets. One round finds the steps that all sites have, and the job goes on from there.

**Cost.** That round shows how many sites lack each step. A site keeps up to 5 MB more for a running scan. A gateway that restarts during its own fit still repeats that fit.

**Test.** `test_a_restart_repeats_neither_the_source_scan_nor_a_finished_fit`.
