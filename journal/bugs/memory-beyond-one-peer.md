# Some memory counts against no peer's limit

**Status.** Open.

**Found by.** Reading the code, and a run at full size.

**How it showed.** Thirty ordinary scans exceed the [memory targets](../earlier-scale.md). The rest has not been seen in use. Two lying
coordinators can together fill a gateway that has the default limit. The history of scans grows by up to 1,000 columns with each admitted
scan, and one scan's checks take memory in proportion to it. Each cancel, resume or approval leaves a small trace in every coordinator.

**Cause.** `peer_memory_mb` applies to each peer alone, and to what a link holds. The history and the traces outlive every link.

**Fix.** Only for [workers' sums](unbounded-worker-replies.md), and for all of a coordinator's links, which share a pool of twice the limit. When it is nearly full,
only a peer beyond an equal share loses a link. A message that is sent to many sites counts once in the pool, as it does in memory, so honest work does not fill it early.
A gateway with three or more coordinators has the same pool, in which a model that they share counts once. Two cannot exceed twice the limit anyway.
With the default limit, that is still all of the node's memory. A smaller pool was not tried, since each of two honest coordinators may fill half of its limit with rows alone.

Ending a link would not free the rest. A limit on the history would stop all scans for good once it was reached, and
a limit on the traces would refuse a cancel, so both need a way to shorten what is stored.

**Cost.** Two members who flood a coordinator can cut off a third one's large message, and so restart a job.

**Test.** `several_members_together_stay_near_the_limit` in `testing/attacks` passes, where ten analysts took seven times the limit of one.
So do `several_sites_together_stay_near_the_limit` and `several_coordinators_together_stay_near_a_gateways_limit`. `two_coordinators_together_leave_a_gateway_some_memory` is expected to fail. The growth of the history and of the traces has no test, and only a run at full size
shows the memory of thirty scans.

## Known issue: Memory, disk and speed, rank 10

**Some memory counts against no peer's limit.** The history of scans grows with every admitted scan, peers can together take twice `peer_memory_mb`, which by default fills a node, and thirty ordinary scans need [several gigabytes](../../docs/scale.md#sizing).

**Meanwhile.** Leave memory to spare, and revoke the key of an analyst who floods the sites.

**Shown by.** `two_coordinators_together_leave_a_gateway_some_memory` in `testing/attacks`
