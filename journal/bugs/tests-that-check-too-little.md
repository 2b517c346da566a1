# Some tests check less than they seem to

**Status.** Open.

**Found by.** A review of the tests.

**How it showed.** The fault tests' checker
excuses withheld rows after `--sites`. Seven mutants survive in witnessing and scheduling, and nothing that 0.2.0 added has been
fuzzed. The 100,000 simulated schedules were not run again after their fixes, and one of them did not replay.

The simulation's upgrades give up every scan of 0.1.0, so they cannot notice one that wrongly fails to enter the history. The test of
rows after a cancel can pass without reaching its race. The ledger's Rust tests no longer run PostgreSQL without data checksums.

**Cause.** The program changed and the tests did not.

**Fix.** None yet. Damage on PostgreSQL is now made to real pages, and the generator draws variants with huge estimates again.
The test of a hung read during admission now uses a file system that hangs, in place of a named pipe.

**Cost.** None so far.

**Test.** None: this is a fault of the tests themselves.
