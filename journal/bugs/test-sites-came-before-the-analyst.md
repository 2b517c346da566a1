# A test of a lost ledger needed its analyst to be quicker than the sites

**Status.** Fixed.

**Found by.** Runs of the fault tests with random pauses of up to 2.5 seconds before their commands.

**How it showed.** `test_a_newer_backup_ends_it` failed in 3 runs of 6. The restore was refused, because the ledger had an entry that the backup lacked.

**Cause.** The test was wrong. It started all nodes on an old ledger with an unfinished scan, and only then let the one analyst who knew better speak. If that took a second, the coordinator had rightly gone on with the scan.

**Fix.** The sites start only once the coordinator has heard the analyst.

**Cost.** Five seconds in each of four tests.

**Test.** Those in `tests/faults/test_accepted_loss.py`, which now also pass with a pause of three seconds after the sites' start.
