# A site that hangs in a freeze or a rebuild is named late

**Status.** Open.

**Found by.** [The fix for a hung list of traits](traits-hangs.md).

**How it showed.** The command waits 10 minutes for a freeze, and an hour for a rebuild, before it names the silent site. This
comes from reading the code.

**Cause.** A sound site can compute for that long, and the command shows no progress.

**Fix.** None yet. The command could print whom it waits for.

**Cost.** None so far.

**Test.** `tests/known_issues/test_site_faults.py::test_a_freeze_names_a_site_that_hangs`,
which is expected to fail.
