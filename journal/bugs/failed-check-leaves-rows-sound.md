# Rows that a check has found wrong still export as sound

**Status.** Fixed.

**Found by.** An outside test of the known issues.

**How it showed.** The checks after a scan named a site whose cases and controls were exchanged. The scan was complete all the same, and its rows were exported with the status `OK`.
A fit or a region of the same trait had not even a notice, and a scan whose checks were impossible looked like one that had passed.

**Cause.** These checks run after the rows are published, and their only output was a notice. No reader of rows looked at it.

**Fix.** `DataError` lists the findings that make rows wrong, and a scan with one is `ScanRows::Doubted`. The one function that opens a scan's rows refuses it, unless `--accept-doubted` names it.
A site remembers a finding until the data change or its operator confirms them. [The design](../doubted-scans.md) says which notices do not count, and why.

**Test.** `tests/e2e/test_doubted_scans.py`.

**Cost.** A false alarm needs an option, or a confirmation and a repeat of the scan. Each scan's checks hash the trait's column once more.
