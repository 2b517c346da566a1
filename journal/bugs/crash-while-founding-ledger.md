# A crash in the first `initdb` leaves the replicated ledger without a primary

**Status.** Open.

**Found by.** An outside test of this release's fixes. Release 0.2.0 has it too.

**How it showed.** The founding member was killed once `initdb` had written `PG_VERSION`, and was started again. After 150 seconds
there was no primary. No data exists at that point.

**Cause.** Nothing removes the half-made folder, and Patroni does not found a cluster in it. This comes from reading the code.

**Fix.** None yet. Proposed: run `initdb` in a temporary folder, and exchange it as a copy is.

**Cost.** None so far.

**Test.** None yet.
