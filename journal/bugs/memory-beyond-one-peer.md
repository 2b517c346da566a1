# Some memory counts against no peer's limit

**Status.** Open.

**Found by.** Reading the code, and a run at full size.

**How it showed.** Thirty ordinary scans exceed the [memory targets](../earlier-scale.md). The rest has not been seen in use. Two lying
coordinators can together fill a gateway that has the default limit. The history of scans grows by up to 1,000 columns with each admitted
scan, and one scan's checks take memory in proportion to it. Each cancel, resume or approval leaves a small trace in every coordinator.

**Cause.** `peer_memory_mb` applies to each peer alone, and to what a link holds. The history and the traces outlive every link.

**Fix.** Only for [workers' sums](unbounded-worker-replies.md), and for analysts' links, which now share a pool of twice the limit. When it is nearly full,
only an analyst beyond an equal share loses a link. Sites and coordinators have no such pool. Their honest work would fill it, since a total counts once for each site that is sent it.

Ending a link would not free the rest. A limit on the history would stop all scans for good once it was reached, and
a limit on the traces would refuse a cancel, so both need a way to shorten what is stored.

**Cost.** Two analysts who flood a coordinator can cut off a third one's large request.

**Test.** `several_members_together_stay_near_the_limit` in `testing/attacks` passes, where ten analysts took seven times the limit of one.
`several_sites_together_stay_near_the_limit` is expected to fail. The growth of the history and of the traces has no test, and only a run at full size
shows the memory of thirty scans.
