# A hung gateway was not charged, or another site was lost in its place

**Status.** Fixed.

**Found by.** Reading the code.

**How it showed.** While one gateway's read of its files hung, five restarts of another site lost that other site. A site that computed its PCs was excused for a hung read too.

**Cause.** Each restart withdrew the question that the hung site had been asked. The coordinator cannot tell such a site from a slow one.

**Fix.** A gateway reports a read that has not returned for two seconds. That is a lasting debt, as silent workers are, and it ends the excuse of a long computation. A gateway whose audit log cannot be synced for a minute can send no report, so it disconnects with a disk error.

**Cost.** A gateway that hangs in any other way, while its link stays alive, still looks slow. It is lost after the timeout all the same, unless another site's restarts keep withdrawing the question.
That other site is then lost, as it would be beside a slow one, and the reason names both.

**Test.** `test_a_gateway_whose_read_hangs_is_lost_before_one_that_restarts` and `test_a_disk_that_hangs_in_a_sync_is_named`. A hung read during a long computation has no test of its own.
