# After an outage, a replaced coordinator never heard of a revocation

**Status.** Fixed.

**Found by.** A review of the tests for races, which asked what a slow start would do to the test of [an earlier fix](replaced-coordinator-serves-revoked-analyst.md).

**How it showed.** The sites were away for eight seconds, and returned. The coordinator was later replaced, and an analyst was revoked at the new machine. The old one went on giving that analyst its rows, although its address led to the replacement.

**Cause.** During the outage the coordinator dialled its own address and reached itself. It kept that link for good, and so never dialled again.

**Fix.** A link to the coordinator's own address ends after ten seconds, and is made again only while the sites are away. Such a link does not count as a sign that others accept an outgoing key.

The first version of this fix caused a worse bug, which an outside test of rotations found. In an unfinished rotation the coordinator expected its new key of itself, and took two such dials for refusals of its old key, which it then deleted. It now expects the key in use first.

**Cost.** One handshake every 11 seconds while the sites are away. A revocation can take that long to reach the old machine.

**Test.** `test_a_replaced_coordinator_hears_of_a_revocation_from_its_replacement[True]`, and `test_a_coordinator_without_sites_does_not_refuse_its_own_old_key`.
