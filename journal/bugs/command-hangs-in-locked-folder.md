# A command hung if its caller had locked the charter's folder

**Status.** Fixed.

**Found by.** An outside test of the clients.

**How it showed.** After an amendment, `flock FOLDER cofit scan submit` waited for ever.

**Cause.** The fix for simultaneous amendments locks that folder, with no time limit. Release 0.2.0 did not have this bug.

**Fix.** A command that only keeps a newer edition goes on without doing so after 5 s. One that changes the charter fails after a
minute, and names the lock.

**Cost.** None.

**Test.** `tests/e2e/test_request_keys.py::test_a_command_runs_while_its_caller_locks_the_charters_folder`.
