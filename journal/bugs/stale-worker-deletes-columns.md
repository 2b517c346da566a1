# A worker with older files makes the gateway delete a running scan's columns

**Status.** Fixed.

**Found by.** An outside test of the fix for [a withdrawal that missed a waiting scan](withdrawal-misses-waiting-scan.md),
which caused it. No release had it.

**How it showed.** Somebody whom the scan does not analyse had withdrawn, and a worker with fewer people had the site
for some seconds. The gateway deleted the scan's columns. If a phenotype had been edited since the admission, the scan
ended `incomplete`.

**Cause.** The gateway compared the columns' rows by position with the genotypes in use, which need not be the frozen
ones, and deleted columns of another length.

**Fix.** The file of columns has the id of each row's sample, and withdrawals are matched by id. If the genotypes in use
lack the person or give them another id, the columns stay until the frozen genotypes are back or the scan's files are
discarded. No job uses them meanwhile. A file without ids, from an earlier release, is still compared by position if its
length fits, and is otherwise left to the scan's next job.

**Cost.** The file has format 2, and is larger by the ids. Format 1 is still read. The time was not measured.

**Test.** `tests/operating/test_older_workers.py::test_only_the_columns_that_have_a_withdrawn_person_are_deleted`.
