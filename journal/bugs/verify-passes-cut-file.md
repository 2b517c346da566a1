# `verify` passes a cut file without a sidecar

**Status.** Open.

**Found by.** An outside test of the clients.

**How it showed.** A file that ended with a batch, or had only its header, passed.

**Cause.** Any prefix of the ledger was taken for an export of a running scan.

**Fix.** None yet. Deleting `is_earlier_export`, so that a file that lacks rows always needs `--filtered`, fixes it. That was undone, because the client of the fault tests verifies exports of running scans without their sidecars, and three of those tests failed. It must keep the sidecars first, since `--filtered` would check less.

**Test.** `test_a_file_that_was_cut_to_its_header_does_not_verify` is expected to fail.
