# `--traits` and `--extract` failed on a pipe

**Status.** Fixed.

**Found by.** An outside test of the clients.

**How it showed.** The command said that the file names no trait, or that its request key belongs to another scan.

**Cause.** An earlier fix for request keys read these files more than once. Release 0.2.0 did not have this bug.

**Fix.** Each is read once.

**Cost.** None.

**Test.** `tests/e2e/test_request_keys.py::test_lists_may_come_from_a_pipe`.
