# A dry run admits a scan that is then refused

**Status.** Open, but for a covariate that varies at too few sites.

**Found by.** An outside test of the clients.

**How it showed.** `scan submit --dry-run` said that the sites would admit a scan, and exited with 0. The scan itself was
refused, because a covariate was "not shared". The same check refuses a trait, an intercept or offsets. No row is
published.

**Cause.** That check is part of the null fit, and a dry run stops before it.

**Fix.** A dry run now takes the plan's own path up to its first exact total. That includes the first part of the test, which counts the sites at which each
covariate varies beyond their own columns. So a dry run refuses, in the scan's words, a covariate that is constant or follows from site covariates at all but one or two sites.
It cannot refuse a scan that would run, since the scan makes the same count on the same columns first. The count was once rejected because a filter could be moved until one person changes a vote. But
the admission of a dry run already opens at how many sites a column varies, and its outlier check [answers such questions](verdict-answers-filter.md).

The other parts need the pooled information, and these ways to get it were rejected:

| way | why not |
|---|---|
| Run the null fit | It opens the number of people and the exact means. Two dry runs that differ by one person both pass, as neither is in the history, and would give the sites that person's values |
| Enter the dry run in the history first | A dry run with a mistaken filter would then hold the corrected scan |
| Fit a secret half of each site's people | Repeats average that noise away, and a rare level can lose its vote by chance |
| Fit the rounded moments of the outlier check | They lack the correlations and the logistic weights, so a dry run could refuse a scan that would run |

In the open test every site votes, since the covariate is 3 at two sites and 2 at the others, and there are no site intercepts. Finding that would compare the sites' constants, which no dry run opens.
Five of the six such refusals in [a trial](../a-study-as-a-new-user.md) were of held scans, of which no exact sum may be opened before the approval.

**Cost.** A dry run computes its columns once more, and takes one more round.

**Test.** `test_a_dry_run_refuses_a_covariate_that_varies_at_two_sites` passes. `tests/known_issues/test_dry_runs.py::test_a_dry_run_does_not_admit_a_scan_that_is_refused` is expected to fail.

## Known issue: Smaller broken promises, rank 70

**A dry run admits a scan that is then refused as "not shared",** if enough sites have the column, but one or two hold nearly all of its information.

**Meanwhile.** Follow the refusal's advice, and submit the scan again.

**Shown by.** `test_a_dry_run_does_not_admit_a_scan_that_is_refused`
