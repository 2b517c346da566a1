# A replaced coordinator serves an analyst who was revoked since

**Status.** Open for a machine that cannot reach its replacement.

**Found by.** An outside test of [an earlier fix](replaced-coordinator-denies-scans.md).

**How it showed.** An analyst was revoked at the new machine, and went on exporting from the old one. That has only rows from before the revocation.

**Cause.** Revocations come from the ledger and from the other coordinators. A replacement has the same name, so it was not among those.

**Fix.** A coordinator that has lost its sites dials its own address in the charter, and takes the editions that it is shown there. That covers a host name or an address that has moved, and a move by amendment.

It does not cover a network that keeps the two apart, or an address or key of which the old machine never heard. That machine sees exactly what it would see in an outage of the sites.
It could refuse the analyst only by refusing every export during every outage, which we rejected.

**Cost.** After five seconds without its sites, a coordinator keeps one idle link, usually to itself, and [renews it](replaced-coordinator-listened-to-itself.md).

**Test.** `test_a_replaced_coordinator_hears_of_a_revocation_from_its_replacement`. `test_a_replaced_coordinator_that_reaches_nobody_refuses_a_revoked_analyst` is expected to fail.

## Known issue: Access and keys, rank 40

**A replaced coordinator that is left running gives its old rows to an analyst who was revoked since,** if it is the charter's only one and cannot reach its replacement at the address and key that it knows.

**Meanwhile.** Stop the old machine, or list a second coordinator in the charter.

**Shown by.** `test_a_replaced_coordinator_that_reaches_nobody_refuses_a_revoked_analyst`
