# A crash in the first `initdb` leaves the replicated ledger without a primary

**Status.** Fixed.

**Found by.** An outside test of this release's fixes. Release 0.2.0 has it too.

**How it showed.** The founding member was killed once `initdb` had written `PG_VERSION`, and was started again. After 150 seconds
there was no primary. No data exists at that point.

**Cause.** Nothing removed the half-made folder, or a whole one that lacked the roles and the database. Patroni also claims the
founding with a key in etcd that has no lease, and no member founds a ledger while that key is there.

**Fix.** `initdb` runs in a temporary folder, which gets the file `cofit-uncopied` and then takes the data directory's place. The file
is removed before any member copies the log, so it proves that no commit was acknowledged. A member that restarts with it moves the folder
aside, unless etcd shows a finished founding. One guard deletes the claim once all three disks are empty and no Patroni is founding.

**Cost.** The first copies each run one more command on the primary. A folder that an earlier build left half made still has to be deleted by hand.

**Test.** `tests/faults/test_founding.py`, with crashes before `initdb`, before the roles and before the first copy.
