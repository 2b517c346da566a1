# A revocation on an old copy of the charter was ignored

**Status.** Fixed.

**Found by.** An outside test of a consortium's life cycle.

**How it showed.** The command succeeded, the analyst could still read, `doctor` passed, and a site that accepted the file could accept
nothing further.

**Cause.** The ledger's branch prevailed, and the other was dropped with only a line in the log.

**Fix.** A coordinator repeats the other branch's revocations in a new edition, whether it has that branch from its file or from half of the
sites. `doctor` fails at both ends, and `charter accept --switch-branch` lets a site leave it. A file that is known to be old is not
amended. Editions enter the ledger one at a time, so that none follows another coordinator's.

**Cost.** A coordinator keeps `FILE.latest` beside its charter. The other branch's remaining changes, such as the removal of a site, must be
made again by hand.

**Test.** `test_a_revocation_on_an_old_copy_of_the_charter_takes_effect` in `tests/operating/test_charter_history.py`.
