# A revocation does not reach the other coordinators while the amended one cannot write to the ledger

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** An analyst was revoked in one coordinator's file, and exported all rows from another. The first had restarted while most gateways were down,
and both doctors exited 0. The same happened while the ledger's disk was full.

**Cause.** An edition reaches other coordinators only through the ledger, or once half of the sites have accepted it. A coordinator adds nothing to a ledger that the
sites have not confirmed, since an entry in an old copy would keep a newer one from being restored over it. `doctor` asked only its own coordinator for the edition.

**Fix.** Every coordinator keeps a link to each of the others, and takes the editions that they show, or their revocations if the charters have diverged.
This one rule also serves [a standby](standby-lacks-logged-edition.md). It trusts nobody new, since any coordinator can write an edition to the ledger.

| other ways | why not |
|---|---|
| a note in the shared database | fails on a full disk, and never reaches a standby |
| a standby that follows the log | misses what is amended at the standby, or at a coordinator that cannot write |
| the sites pass on what a coordinator has signed | needs a site that both reach, and sends each edition once for every site |

A stopped coordinator has not read its file, so no design can pass that on. `doctor` fails until every coordinator has the edition.

The old test passed now and then for a wrong reason, which we inferred from the code. It killed one coordinator just after both had restarted. If the other had not yet seen
that they share a database, it stopped serving everybody once the sites were gone, and the test took any failure for the revocation. The new test waits
for the edition in the other's file, and requires a rejection.

**Test.** `test_a_revocation_at_a_waiting_coordinator_reaches_the_other` and `test_a_revocation_that_another_coordinator_lacks` in
`tests/operating/test_doctor_of_editions.py`.
