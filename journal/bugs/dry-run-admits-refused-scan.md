# A dry run admits a scan that is then refused

**Status.** Open.

**Found by.** An outside test of the clients.

**How it showed.** `scan submit --dry-run` said that the sites would admit a scan, and exited with 0. The scan itself was
refused, because a covariate was "not shared". The same check refuses a trait, an intercept or offsets. No row is
published.

**Cause.** That check is part of the null fit, and a dry run stops before it.

**Fix.** Only a trait that fewer than three sites have is now refused at admission, since that needs no sum. A dry run leaves nothing in the history, so the null fit's exact sums from two of them could be
subtracted unchecked. The check would need a form that reveals only its verdict. Counting
the voters alone would not do. In the test's case every site votes, and only the pooled information shows the fault. An unrecorded count would also let an
analyst move a filter until one person's value changes a vote.

Running the null fit on a secret half of each site's people would give nearly the same verdicts. But repeats would average that noise away, and a rare level could
lose its vote by chance. And five of the six such refusals in [a trial](../a-study-as-a-new-user.md) were of held scans, of which no sum may be opened before the approval.

**Cost.** None so far.

**Test.** `tests/known_issues/test_dry_runs.py::test_a_dry_run_does_not_admit_a_scan_that_is_refused`.
