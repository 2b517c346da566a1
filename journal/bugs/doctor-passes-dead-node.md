# `doctor` passes a node that cannot work

**Status.** Fixed.

**Found by.** An outside test of the operator's tools and the clients.

**How it showed.** It passed a gateway whose port was taken, whose `metrics` was no address, whose genotypes were not the frozen ones, or
that could not decrypt its history. It also passed a ledger with no replica connected, and a custodian that exited at its start because its
settings did not give the pinned model.

**Cause.** It took any listener for the node, compared only the number of variants, never opened the history, and read only the replicas'
setting. It never compared the custodian's model with the charter.

**Fix.** It checks each of them.

- A node announces its addresses as abstract Unix sockets, so it is recognised while it is paused or busy. Any other listener must show the
  node's key, or its metrics, as a node of an earlier release or in a container does.
- The coordinator's report has the fingerprint that the freeze pins, which is compared with the site's store. If the workers keep shards,
  the gateway reports their fingerprint, so that check needs a site that is running.
- The connected replicas are counted against `synchronous_standby_names`.
- A custodian that lacks the pinned model gets a trial build, with a copy of its release log.

**Cost.** The health report has new fields, and a gateway without a store sends one more message on each link. The trial build takes as
long as the custodian's own. Nothing was measured.

**Test.** `tests/operating/test_doctor_of_dead_nodes.py`, and `tests/operating/test_doctor.py::test_a_consortium_that_imputes`.
