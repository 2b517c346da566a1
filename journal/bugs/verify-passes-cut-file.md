# `verify` passes a cut file without a sidecar

**Status.** Fixed.

**Found by.** An outside test of the clients.

**How it showed.** A file that ended with a batch, or had only its header, passed.

**Cause.** Any prefix of the ledger was taken for an export of a running scan.

**Fix.** Without a sidecar nothing tells the two apart, so a file that lacks rows always needs `--filtered`. Tests of such early exports now pass that option.

**Test.** `test_a_file_that_was_cut_to_its_header_does_not_verify`.
