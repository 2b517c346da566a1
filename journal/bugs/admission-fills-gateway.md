# One submission can fill every gateway

**Status.** Fixed.

**Found by.** An outside test of hostile requests.

**How it showed.** 62 traits with 498 covariates took five times `peer_memory_mb`, and blocked other scans.

**Cause.** The pair check keeps counts for every pair of columns, and a job was limited only by its number of scans. The values of the
columns were not counted during an admission, and were counted for a plan only after they had been computed.

**Fix.** A coordinator puts about 4,096 columns in a job, and shares them equally among the analysts who wait. The sites, who know the
real columns and the size of the history, leave scans for a later job once a job has eight million pairs. A gateway counts the values of
the columns before it computes them, for an admission and for a plan. [What is still not counted](memory-beyond-one-peer.md) has its own page.

**Cost.** Wide scans are admitted in several jobs. So are thirty ordinary ones, once the history has about 20,000 columns. That was not
measured. A gateway whose limit is below the columns of eight scans admits them one at a time.

**Test.** `tests/e2e/test_memory_limits.py::test_wide_scans_are_admitted_a_few_at_a_time`, and
`a_job_leaves_scans_for_later_once_it_has_too_many_pairs_of_columns` in `crates/disclosure/tests/checks/holds.rs`.
