# An export reads the whole ledger

**Status.** Fixed.

**Found by.** A run of a whole week's scans, in the [unreleased
work](../../experiments/unreleased-work/README.md) that followed 0.2.0.

**How it showed.** Exports got slower as the embedded ledger grew. After a power loss had emptied the
coordinator's cache, the export of one look-up held the only reader for three minutes, and `scan status` failed
meanwhile.

**Cause.** SQLite's planner chose the index of kinds for a scan's batches, and so visited every other scan's
batches too.

**Fix.** The query names its index. The query for a scan's progress already took the right one, and now has a
test.

**Cost.** None.

**Test.** `reading_one_scan_does_not_visit_the_batches_of_others` counts SQLite's steps beside 1,000 batches of
another scan. It took 5,031 without the fix.
