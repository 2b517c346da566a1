# A worker with older files takes a site over

**Status.** Fixed.

**Found by.** An outside test of faults and upkeep.

**How it showed.** Scans stay queued although another worker has the frozen genotypes.

**Cause.** The gateway kept a version of the genotypes for as long as any worker could read it. If that version
had other people, it also turned the right worker away.

**Fix.** A job that finds other genotypes than its freeze pins looks among all versions that the workers can
read, and the site goes over to the frozen one. While there is none, no worker is turned away. The status names
that remedy before a new freeze. A freeze is still declined while workers disagree.

**Cost.** None while the frozen genotypes are in use.

**Test.** `tests/operating/test_upkeep.py::test_a_worker_with_older_files_does_not_take_a_site_over`.
