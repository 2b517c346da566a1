# Scans beyond the running slots wait several timeouts

**Status.** Open.

**Found by.** An outside test of scans under load and faults.

**How it showed.** With a dead site and 70 traits, 32 scans ended after one timeout, 32 after two and 6 after
three.

**Cause.** Lost time is counted by a scan's driver, which only a scan with a slot has. This comes from reading
the code.

**Fix.** None yet. Proposed: charge a scan with each site's lost time since its submission.

**Cost.** None so far, since nothing has changed.

**Test.**
`tests/known_issues/test_site_faults.py::test_the_scans_beyond_the_running_slots_wait_only_one_timeout`, which
is expected to fail.
