# Some memory counts against no peer's limit

**Status.** Open.

**Found by.** Reading the code, and a run at full size.

**How it showed.** Thirty ordinary scans exceed the [memory targets](../earlier-scale.md). The rest has not been seen in use. Two lying
coordinators can together fill a gateway that has the default limit. The history of scans grows by up to 1,000 columns with each admitted
scan, and one scan's checks take memory in proportion to it. Each cancel, resume or approval leaves a small trace in every coordinator.
The sums that workers return for a round count only once they are uploaded.

**Cause.** `peer_memory_mb` applies to each peer alone, and to what a link holds. The history and the traces outlive every link.

**Fix.** None yet. Ending a link would not free this memory. A limit on the history would stop all scans for good once it was reached, and
a limit on the traces would refuse a cancel, so both need a way to shorten what is stored. A limit that peers share would let one of them cut the others off.

**Cost.** None so far, since nothing has changed.

**Test.** `several_members_together_stay_near_the_limit` in `testing/attacks`.
Ten analysts take seven times the limit of one. The growth of the history and of the traces has no test, and only a run at full size
shows the memory of thirty scans.
