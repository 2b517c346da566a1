# `doctor` releases removed sites that have the only copies

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** A scan's five keepers were stopped and removed, and the coordinator's database was lost. After ten minutes `doctor` no longer named them, although no row had been copied. The manual then let their disks go.

**Cause.** The time after which nothing waits for an absent keeper also ended the hand-over.

**Fix.** An edition's sites are not released while one of them has not answered for a missing batch. If those disks are really gone, `doctor` keeps naming them until a backup brings the rows back. Reads stop waiting for them ten minutes after the search began, which a restart or a new keeper begins again. Our first version released nobody in that state, and an outside test showed that it blocked the freeze after a later site's leaving.

**Test.** `no_absence_completes_the_hand_over_of_a_missing_batch` in `crates/coordinator`.
