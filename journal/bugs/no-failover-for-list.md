# Most commands do not fail over from a coordinator without a ledger

**Status.** Fixed.

**Found by.** An outside test of faults and upkeep.

**How it showed.** `list`, `cancel`, `traits` and any prefix of an id fail after two minutes.

**Cause.** Only a scan's status and the overview had a time limit in the client, and no request had one in the
coordinator.

**Fix.** The client gives each coordinator 6 s for any small request, and asks every coordinator at least
once. If all are slow it waits, since the request may just be long. Before a long request on a new link, it
sends a small one that needs the ledger. The coordinator limits every request: to two minutes, to 30 if its
work grows with the ledger or the variant list, and to a day for a freeze or a rebuild, which also [end when a
site is silent](traits-hangs.md).

**Cost.** With several coordinators, a long request on a new link takes one more round trip, and a small one
that needs over 6 s is first tried on each. A coordinator that loses the ledger in the middle of a long
request keeps its client until the limit.

**Test.**
`tests/faults/test_blocking.py::test_every_command_leaves_a_coordinator_that_cannot_read_the_ledger`.
