# A local site that returns or is renamed forgets its withdrawals

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** Thirty people who had withdrawn were analysed after their site's folder was put back, or renamed.

**Cause.** `local up` took every unknown folder for a new site, with fresh settings.

**Fix.** A returning site keeps its settings. A new name for a former site's samples is refused. A site that imputes, or whose samples change at the same time, needed [another test](renamed-local-site-with-other-samples.md).

**Test.** `tests/operating/test_local_returns.py`.
