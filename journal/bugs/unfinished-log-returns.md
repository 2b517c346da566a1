# A member that returns with an unfinished founding never starts

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** The founder crashed after `initdb`, and got an empty disk. The ledger was founded again. When the first disk returned, that member's
Patroni kept exiting with "system ID mismatch".

**Cause.** The guard kept a log that had never been copied if etcd showed any finished founding, even that of another log.

**Fix.** It keeps the log only if etcd has that log's identifier. Otherwise it moves the folder aside, since the file `cofit-uncopied` proves that it has no commit.

**Cost.** A member on which an earlier build has already kept such a log must have its data directory moved away by hand.

**Test.** The case "before the roles" of `tests/faults/test_founding.py`, which then brings the unfinished log back.
