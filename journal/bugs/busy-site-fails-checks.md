# A busy site counted as failing its checks

**Status.** Fixed.

**Found by.** An outside test of scheduling.

**How it showed.** A study had 56 scans, each on another set of sites. About 30 ended `incomplete` within seconds, without any fault.

**Cause.** Each site set has its own admission, and a gateway runs 16 at once. It rejected the others as it does an invalid message, and the coordinator gave up after five such answers.

**Fix.** The gateway answers that it is busy. The coordinator asks again after a growing pause, without a limit, and charges the site nothing. The jobs ahead end or time out by themselves.

**Cost.** Such a job can start up to 10 s after there is room for it.

**Test.** `test_scans_on_more_site_sets_than_a_gateway_admits_at_once_all_complete`.
