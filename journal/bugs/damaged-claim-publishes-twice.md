# A damaged claim publishes a variant twice

**Status.** Open.

**Found by.** An outside test of the ledger.

**How it showed.** After one flipped bit in an unfinished scan's claims, a variant is published twice. The
scan no longer exports, and later backups fail.

**Cause.** No hash covers the table `claims`, which the driver trusts. This comes from reading the code.

**Fix.** None yet. Proposed: compare the claims with the hashed batches, and let readers and copies tolerate a
duplicate.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_ledger_damage.py::test_a_damaged_claim_does_not_publish_a_variant_twice`,
which is expected to fail.
