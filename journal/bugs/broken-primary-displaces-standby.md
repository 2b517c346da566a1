# A primary gateway without its files displaced a working standby

**Status.** Fixed.

**Found by.** An outside test of operating.

**How it showed.** The primary restarted before its share was mounted. Its import failed, it took the site back after five seconds, and no scan ran.

**Cause.** A gateway called itself sound if its copy of the ledger was.

**Fix.** It now also needs its store, its phenotype file and its withdrawal list. A primary that loses them while it serves still keeps the site, until it is stopped.

**Cost.** None.

**Test.** `tests/faults/test_standby_gateway.py::test_a_primary_without_its_files_leaves_the_site_to_the_standby`.
