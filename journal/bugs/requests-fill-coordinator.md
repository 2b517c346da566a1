# Stored requests can fill a coordinator's memory

**Status.** Open.

**Found by.** An outside test of hostile requests.

**How it showed.** Long filters took 15 times the limit, and padding from a changed client has no limit. Since cancels are
shown to the sites again on every new link, each with its scan's request, this is worse than in 0.2.0: if the cancelled requests
exceed the coordinator's `peer_memory_mb`, every site's link ends at once after a restart, until that setting is raised.

**Cause.** A request's size counts only its columns' names. This comes from reading the code.

**Fix.** None yet. Proposed: count the whole signed request, and pace the cancels that a new link is shown.

**Cost.** None so far, since nothing has changed.

**Test.**
`tests/known_issues/test_stuck_scans.py::test_an_analysts_stored_requests_stay_near_the_memory_limit`, which
is expected to fail.
