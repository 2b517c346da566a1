# The week's scans may no longer return overnight on the same machines

**Status.** Open.

**Found by.** Timing the fixes, and an outside test of the fits.

**How it showed.** At 140,000 people, 30 scans took 2.1 times the CPU of 0.2.0, and a lone scan with 0.2% cases 6 times. The
promise of a night at 620,000 people has not been measured since.

**Cause.** Scans [share no arithmetic](shared-pass-shows-more.md), and [Firth's fit follows its climb
closely](firth-other-maximum.md) wherever a site has very few cases.

**Fix.** Since 0.3.0 the default is log-F, and [the week has been measured again](../week-benchmark.md#under-the-default-policy) at 620,000 people, on 6,000 variants. [A whole genome](../where-the-time-goes.md) now returns in 50 minutes, against a target of 45.

**Cost.** See [performance](../earlier-figures.md#what-the-fixes-since-020-cost).

**Test.** None can exist. The promise is about hours on given machines at 620,000 people, and a test must pass on two cores and
may not assert how long anything takes. `bench/week.py` measures it.

## Known issue: Memory, disk and speed, rank 50

**A week's scans take an eighth longer than [their target](../../docs/scale.md), and look-ups during them at least twice as long.** A common trait also takes up to 2.5 times as long beside a rare one, and the week and lone scans miss [their targets for CPU](../../docs/performance.md).

**Meanwhile.** Measure with `bench/week.py`, and add workers.

**Shown by.** none; `bench/consortium`, `bench/rare_trait.py` and `bench/week.py week lone` time them
