# `verify` passes a cut file without a sidecar

**Status.** Fixed.

**Found by.** An outside test of the clients.

**How it showed.** A file that ended with a batch, or had only its header, passed.

**Cause.** Any prefix of the ledger was taken for an export of a running scan.

**Fix.** `is_earlier_export` is deleted, so a file that lacks rows of the ledger needs its sidecar or `--filtered`. A first attempt was undone, because the fault tests' client verified running scans' exports without sidecars. It now checks each one against its sidecar, and then its rows against the ledger.

**Test.** `test_a_file_without_a_sidecar_that_was_cut_between_batches_does_not_verify` in `tests/e2e/test_verifying.py`.
