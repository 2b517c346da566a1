# Some memory counts against no peer's limit

**Status.** Open.

**Found by.** Reading the code, and a run at full size.

**How it showed.** Thirty ordinary scans exceed the [memory targets](../earlier-scale.md). The rest has not been seen in use. Two lying
coordinators could together fill a gateway that has the default limit. The history of scans grows by up to 1,000 columns with each admitted
scan, and one scan's checks take memory in proportion to it. Each cancel, resume or approval leaves a small trace in every coordinator.

**Cause.** `peer_memory_mb` applies to each peer alone, and to what a link holds. The history and the traces outlive every link.

**Fix.** Only for [workers' sums](unbounded-worker-replies.md), and for all of a coordinator's links, which share a pool of 1.75 times the limit. When it is nearly full,
only a peer beyond an equal share loses a link. A message that is sent to many sites counts once in the pool, as it does in memory, so honest work does not fill it early.
A gateway has the same pool, in which a model that its coordinators share counts once. With the default limit, that leaves an eighth of the node's memory.
The pool was twice the limit at first, and two coordinators had none, so the default could fill a node. A smaller one was not tried, since each of two honest coordinators may fill half of its limit with rows alone.

Ending a link would not free the rest. A limit on the history would stop all scans for good once it was reached, and
a limit on the traces would refuse a cancel, so both need a way to shorten what is stored.

**Cost.** Two members who flood a coordinator can cut off a third one's large message, and so restart a job. Two coordinators that together make a gateway hold over one and a half times the limit now lose a link.

**Test.** `several_members_together_stay_near_the_limit` in `testing/attacks` passes, where ten analysts took seven times the limit of one.
So do `several_sites_together_stay_near_the_limit`, `several_coordinators_together_stay_near_a_gateways_limit` and `two_coordinators_together_leave_a_gateway_some_memory`. The growth of the history and of the traces has no test, and only a run at full size
shows the memory of thirty scans.

## Known issue: Memory, disk and speed, rank 10

**Some memory counts against no peer's limit.** The history of scans grows with every admitted scan, and thirty ordinary scans need [several gigabytes](../../docs/scale.md#sizing).

**Meanwhile.** Leave memory to spare, and revoke the key of an analyst who floods the sites.

**Shown by.** none yet
