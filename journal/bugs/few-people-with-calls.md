# Two scans can still differ in a few people at variants that others lack

**Status.** Open.

**Found by.** An outside test of [the rule for batches](one-person-of-a-batch.md).

**How it showed.** A disease was scanned in everyone, and then a level in its male controls but one. That gave the man's Y at 100 of 100 variants.
So did a scan without one person and a plate of 96 at each site of 5,000, at the variants that the plates lacked, if 3% of calls were missing by chance.

**Cause.** Cases and controls are compared among everyone only. Two variants have one pattern only if they share half of their missing calls. And if only whole sites lack a variant before Y, the scans need only differ at three that carry it.

**Fix.** None yet. Holding scans for whole sites' gaps was built and undone, since it held 4 and 9 of ten plain scans. Those rows should be withheld instead, for which an admission would have to record variants.
The other two fixes are untried: comparing controls in each class of variants, and joining patterns whose overlap is far above chance.

**Test.** Both in `tests/known_issues/test_missing_calls.py` are expected to fail.
