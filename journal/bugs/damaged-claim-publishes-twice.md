# A damaged claim publishes a variant twice

**Status.** Fixed.

**Found by.** An outside test of the ledger.

**How it showed.** After one flipped bit in an unfinished scan's claims, a variant is published twice. The
scan no longer exports, and later backups fail.

**Cause.** No hash covers the table `claims`, which the driver trusted.

**Fix.** Before a scan runs, its claims and its count are compared with its batches' lists. If they differ,
the hashed batches decide. If those cannot decide, or a wrong claim or count would get in the way, the scan
waits for `ledger repair` and its status says so. Copies and repairs no longer reject a variant that an
earlier release published twice.

**Cost.** Starting or resuming a scan reads the list of each of its batches, and so does the export of a scan
that stopped early. Not measured.

**Test.** `tests/faults/test_ledger_damage.py::test_a_damaged_claim_does_not_publish_a_variant_twice`, and
`crates/ledger/tests/ledger/random_damage.rs`.
