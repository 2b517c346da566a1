# A coordinator's `doctor` hangs while the ledger's primary has a hung disk

**Status.** Fixed.

**Found by.** An outside test of this release's fixes.

**How it showed.** The command gave no answer in 200 s.

**Cause.** It checks the whole ledger, with statements whose time limit allows for a large table. This comes from reading the
code.

**Fix.** Before it checks, and then every two seconds, the doctor makes a small write on a second connection. That write changes no
table and waits for no replica. If one takes ten seconds, the doctor fails and says that the server's disk may hang.
An outside test of the ledger found two gaps in the first version: a short check ended before the first write, and a
connection that was dropped was not made again.

**Cost.** One more connection, and a few bytes of PostgreSQL's log during a long check.

**Test.** `tests/faults/test_hung_disk.py::test_the_doctor_does_not_wait_for_a_server_that_hangs_during_its_check`. It pauses the
server's processes, and has no disk that really hangs. `test_the_doctor_tries_a_write_however_short_its_check_is` is beside it.
