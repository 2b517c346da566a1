# A test of elections waited for a member that had rightly lost

**Status.** Fixed.

**Found by.** A repeated run of the suite on a busy machine.

**How it showed.** `test_a_primary_that_outlives_its_lease_commits_nothing` waited in vain for its chosen successor. The other replica had become the primary.

**Cause.** A primary logs a record of its own accord every 15 seconds or so. One came after the successor had left the former primary, and reached only the slow
replica. That one then had the later log, and the rule of elections rightly chose it. Forcing such a record made the test fail in 2 runs of 2.

**Fix.** The test waits for either replica to lead. Its faults and assertions are unchanged. With the forced record it passed 3 runs of 3, and with the
ending of the WAL receiver removed it failed 3 of 3. A first remedy paused the slow replica's sender, but a second reader showed that it made the test
miss that defect in a slow election.

**Cost.** None.

**Test.** The same test, in `tests/faults/test_election_rule.py`.
