# A withdrawal does not end a scan that waits for another site

**Status.** Fixed.

**Found by.** An outside test of scans under load and faults.

**How it showed.** No row is computed with the person, but their values stay in the scan's columns until it runs
again, or for up to 30 days.

**Cause.** The withdrawal list is compared with a scan only within its jobs.

**Fix.** Each second, the gateway compares the columns that it has not yet compared with its withdrawals. It
deletes all files of a scan that analyses somebody who has withdrawn, and leaves a note of the sample's index,
by which a later job still ends the scan. It also tells the coordinators, and the scan fails at once. A report
counts only for a scan whose freeze has the site's present genotypes. A scan with `--on-site-loss reduce` that
does not analyse the person goes on, and its copy of the phenotype file stays whole until it ends.

**Cost.** A new message and a new small file. A site that has any withdrawal reads each scan's columns once
more, and again after each withdrawal. The time was not measured.

**Test.** `tests/disclosure/test_kept_records.py::test_a_withdrawal_ends_a_scan_that_waits_for_another_site`.
