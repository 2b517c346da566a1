# A site that hung in a freeze or a rebuild was named late

**Status.** Fixed.

**Found by.** A review of the limits on requests. An outside test of the fix found that it missed stopped and paused
gateways.

**How it showed.** The command waited 10 minutes for a freeze, and an hour for a rebuild, before it named the silent
site.

**Cause.** A sound site can compute for that long, and the command showed no progress.

**Fix.** Both commands now watch the sites over a second connection, and name each that has been away or owed a reply
for ten seconds without advancing any job. They give up no sooner than before.

**Cost.** A small request every two seconds. A site that is only slow is named too, and the message says that it may be.

**Test.** `test_a_rebuild_names_a_site_that_hangs` and `test_a_freeze_names_a_stopped_site_before_it_gives_up` in
`tests/faults/test_true_causes.py`.
