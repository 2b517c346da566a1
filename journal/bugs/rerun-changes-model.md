# One scan held linear and logistic rows

**Status.** Fixed.

**Found by.** An outside test that recorded clients' requests under faults.

**How it showed.** A count was scanned by least squares, and a privacy group was lost. In the other group nobody had more than one event.
The scan ended with 2,178 linear and 15,222 logistic rows in one `BETA` column, and `cofit verify` passed.

**Cause.** Each plan chose the kind of regression from the trait's values at its own sites.

**Fix.** A later plan takes the kind of regression from the scan's [earlier plans](rerun-reads-edited-data.md). A scan that began as
logistic on fewer sites fails, and says why, if the returning sites have other values than 0 and 1. Readers reject rows of two kinds.
Such rows from an earlier release still export and verify, with a notice.

**Cost.** None beyond that of the pins.

**Test.** `tests/e2e/test_pinned_scans.py`, and `mixtures.rs` in `testing/attacks`.
