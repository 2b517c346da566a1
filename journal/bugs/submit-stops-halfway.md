# A submission of several traits stopped halfway and named no scan

**Status.** Fixed.

**Found by.** An outside test of the operator's tools and the clients.

**How it showed.** If it met a new freeze it printed no ids, and submitting again as it advised ran some traits twice.

**Cause.** The request key was printed only if no coordinator answered, and the accepted scans never.

**Fix.** Any failure after the first scan names the accepted scans, and the key with which the same command submits only
the others.

**Cost.** None.

**Test.** `tests/e2e/test_request_keys.py::test_a_submission_that_stops_halfway_names_its_scans_and_its_key` and
`test_a_submission_that_stops_halfway_is_repeated_with_the_key_that_it_made`.
