# A frozen coordinator blocks the others of an embedded ledger

**Status.** Fixed.

**Found by.** An outside test of faults and upkeep.

**How it showed.** It happens if its ledger helper is stopped within a commit.

**Cause.** The helper holds SQLite's write lock. This comes from reading the code.

**Fix.** During each request, the helper has a POSIX timer that sends it `SIGKILL` after 5 s, and a thread that keeps putting the timer off. So only a pause lets it expire, and the kernel then frees the lock. To SQLite that is a crash.
Taking the lock away would let the frozen process finish its commit over another's, and one coordinator cannot signal a process in another's container.

**Cost.** Each call passes between two threads and sets the timer twice, which was not measured. The call that was under way fails after the thaw, and the next starts a new helper. The `nix` crate is new. The freezer of cgroup v1 holds back even `SIGKILL`, and neither freezer was tested.

**Test.** `tests/faults/test_frozen_coordinator.py`.
