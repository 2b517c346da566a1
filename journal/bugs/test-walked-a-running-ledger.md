# A test of elections could fail while it collected its logs

**Status.** Fixed.

**Found by.** A review of the replicated ledger's tests for failures by chance.

**How it showed.** No run of the suite has shown it. Called again and again during two failovers, `Postgres.print_logs` raised `FileNotFoundError` in 2 calls of 5,319.
It runs after each test of `tests/faults/test_election_rule.py`, where that would be an error.

**Cause.** It looked for the logs in every folder of the running ledger. Members remove folders, for example after a copy, and Python's `glob` fails on one that
goes during its walk.

**Fix.** It lists only the folders that hold the logs.

**Cost.** None.

**Test.** The same trial then had no failure in 24,412 calls. It depends on a race, so it is not part of the suite.

The test of a duplicate gateway copied a running gateway's folder, and now skips its temporary files for the same reason. It had not been seen to fail.
