# One of two simultaneous amendments was lost

**Status.** Fixed.

**Found by.** An outside test of a consortium's life cycle.

**How it showed.** Both commands succeeded, and the revoked analyst could still read.

**Cause.** Commands and nodes read the charter before they took the lock for writing it.

**Fix.** Every writer holds the lock from its read to its write.

**Cost.** None.

**Test.** `test_simultaneous_amendments_are_all_kept` in `tests/operating/test_charter_history.py`.
