# Some tests check less than they seem to

**Status.** Open.

**Found by.** A review of the tests.

**How it showed.** Seven mutants survive in witnessing and scheduling, and each fuzzing target has had under a minute
since 0.2.0. The 100,000 simulated schedules were not run again after their fixes, and one of them did not replay.

The simulation's upgrades give up every scan of 0.1.0, so they cannot notice one that wrongly fails to enter the history. The test of
rows after a cancel can pass without reaching its race. The ledger's Rust tests no longer run PostgreSQL without data checksums.

Second readers found more. The oracle does not know every rule
that withholds a variant. The attacks on scan groups alter only one kind of total. No attack falsifies a site's withdrawals or the
signature in a cancel. The rollback note under a wrong clock is tested only on the embedded ledger, and a pattern with a missing file
not on running gateways. The test of a rare trait's sharing needed six cases instead of three once every column had an outlier check.

**Cause.** The program changed and the tests did not.

**Fix.** None yet. Damage on PostgreSQL is now made to real pages, and the generator draws variants with huge estimates again.
The test of a hung read during admission now uses a file system that hangs, in place of a named pipe. After `--sites`, the
fault tests' checker excuses only the withheld rows that the carrier filter documents: those that one or two uninvited sites hold.

The numpy reference no longer stops on a saddle point of Firth's objective. The `pooled` tests excuse at most six rows of a scan for having two ends,
and at most one for every eight of Firth's. The cases with heavy tails check four estimates each against brglm2, and that brglm2 ends elsewhere on the row that has none.
A row that was thought to have lost its estimate wrongly [has two ends](../firth.md#steps-of-different-lengths).

**Cost.** None so far.

**Test.** None: this is a fault of the tests themselves.
