# One variant can keep a scan running for minutes

**Status.** Open.

**Found by.** An outside test of this release's fixes.

**How it showed.** A logistic scan of four variants ran for about 285 s on one machine, and took over 47,000 rounds. The slow variant ended without an
estimate. Meanwhile the status said that the scan was waiting for a site. The cohort had very few cases left after separation, and site covariates with
codes for missing values. With codes of 999 it still ran for over 40 s when we repeated it, so large codes may not be needed. Between distant sites, so many rounds would take far longer.

**Cause.** It was not traced. Probably Firth's climb was followed until `MAX_FLOW_ROUNDS`, which is 40,000 for each climb.

**Fix.** Since 0.3.0 [the other rows and scans do not wait for it](../hard-rows.md), and only `--firth` takes that climb. Its own scan still ends late. A lower limit would take the estimate from every variant whose climb is long but does end.
Since [no climb starts above a kurtosis of 1e6](nearly-separated-site-stalls.md), the test's one run has passed. We have not shown that this is why, and the limit on rounds is unchanged.

We then looked for a lower limit. In the Rust tests' cohorts, the longest Firth fit took 2,141 rounds and had an estimate. We also ran 50 scans of four variants with `--firth all`, few cases and codes of up to 99999, on an overloaded machine.
The two slowest took 48 s and 54 s, and all of their rows had estimates. No scan with a `NO_CONVERGENCE` row took over 3 s. So a lower limit would have cost estimates and shortened no failure, and we left it.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_codes.py::test_one_variant_does_not_keep_a_small_scan_running`, which is expected to fail. It is not strict, because
rounding depends on the processor.
