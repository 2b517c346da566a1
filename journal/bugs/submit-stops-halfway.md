# A submission of several traits can stop halfway

**Status.** Open.

**Found by.** An outside test of the operator's tools and the clients.

**How it showed.** If it meets a new freeze it prints no ids, and submitting again runs some traits twice.

**Cause.** The ids and the key are not printed on that failure. This comes from reading the code.

**Fix.** None yet. Proposed: print them on every failure.

**Cost.** None so far, since nothing has changed.

**Test.**
`tests/known_issues/test_clients.py::test_a_submission_that_stops_halfway_names_the_scans_that_were_taken`,
which is expected to fail.
