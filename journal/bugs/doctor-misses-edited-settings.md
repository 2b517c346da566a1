# `doctor` checks settings that the running node has not read

**Status.** Open.

**Found by.** A newcomer's trial, in the [unreleased work](../../experiments/unreleased-work/README.md) that
followed 0.2.0.

**How it showed.** An operator edited a running gateway's settings. `doctor` passed them, though the gateway
still used the old ones.

**Cause.** A node reads its settings when it starts, and `doctor` cannot ask it which they were.

**Fix.** None yet. It needs a new message to the node, or a record of its settings in its `state_dir`.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_operator_commands.py::test_doctor_says_that_edited_settings_need_a_restart`,
which is expected to fail.
