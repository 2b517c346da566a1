# `doctor` checks settings that the running node has not read

**Status.** Fixed.

**Found by.** A newcomer's trial, in the [unreleased work](../../experiments/unreleased-work/README.md) that
followed 0.2.0.

**How it showed.** An operator edited a running gateway's settings. `doctor` passed them, though the gateway
still used the old ones.

**Cause.** A node reads its settings when it starts, and `doctor` could not ask it which they were.

**Fix.** A node announces a digest of its settings as the name of an abstract Unix socket. `doctor` warns if a node that was started from the
same file has announced other settings. Comments, the ledger's password and a worker's `gateway_key`, which needs no restart, do not count.

**Cost.** A few file descriptors for each node. The check needs Linux, and `doctor` must run on the node's machine and in its container.

**Test.** `tests/operating/test_doctor_of_dead_nodes.py::test_edited_settings_need_a_restart`.
