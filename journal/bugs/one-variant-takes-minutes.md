# One variant can keep a scan running for minutes

**Status.** Open.

**Found by.** An outside test of this release's fixes.

**How it showed.** A logistic scan of four variants ran for about 285 s on one machine, and took over 47,000 rounds. The slow variant ended without an
estimate. Meanwhile the status said that the scan was waiting for a site. The cohort had very few cases left after separation, and site covariates with
codes for missing values. With codes of 999 it still ran for over 40 s when we repeated it, so large codes may not be needed. Between distant sites, so many rounds would take far longer.

**Cause.** Where Firth's objective may have several maxima, the climb from the null fit is followed in short steps, and again with finer ones until two ends agree. Each climb may take 40,000 rounds. We have not traced these cohorts' steps.

**Fix.** Since 0.3.0 [the other rows and scans do not wait for it](../hard-rows.md), and only `--firth` takes that climb. Its own scan still ends late.

The first cohort now ends after about 560 rounds, probably because [no climb starts above a kurtosis of 1e6](nearly-separated-site-stalls.md). So its test passed, although the bug is still there.
We fitted 24 variants of that cohort with `--firth all`, and changed only the size of the codes:

| codes | rounds of the longest job | rows with an estimate |
|---|---|---|
| 9 | 12,431 | 24 |
| 99 | 16,704 | 24 |
| 999 | 17,278 | 0 |
| 9999 | 355 | 0 |

The fits that succeed take about as long as those that fail. So a limit on rounds that shortened these failures would cost estimates, and we left it.
In 96 scans of other cohorts with codes, no scan took over 2,700 rounds.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_codes.py::test_one_variant_does_not_keep_a_small_scan_running` is expected to fail. It now has codes of 999, counts rounds and not seconds, and is strict. The first cohort is kept as a test that passes.

## Known issue: Hangs and dead ends, rank 60

**With `--firth`, one variant can keep its scan running for minutes,** or longer between distant sites. Other rows and scans do not wait for it. It was seen with very few cases and extreme site covariates.

**Meanwhile.** Leave out `--firth`, or use fewer site covariates.

**Shown by.** `test_one_variant_does_not_keep_a_small_scan_running`
