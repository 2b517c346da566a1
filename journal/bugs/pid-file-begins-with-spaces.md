# A pid file begins with spaces

**Status.** Fixed.

**Found by.** A newcomer's trial, in the [unreleased work](../../experiments/unreleased-work/README.md) that
followed 0.2.0.

**How it showed.** `/proc/$(cat FILE)` was not the node's folder.

**Cause.** The id is padded to a fixed width, so that a node can overwrite it on a full disk.

**Fix.** The padding is line feeds after the id.

**Cost.** None.

**Test.** `test_a_pid_file_can_be_used_in_a_path`.
