# A crash in the first `initdb` leaves the replicated ledger without a primary

**Status.** Open.

**Found by.** An outside test of this release's fixes. Release 0.2.0 has it too.

**How it showed.** The founding member was killed once `initdb` had written `PG_VERSION`, and was started again. After 150 seconds
there was no primary. No data exists at that point.

**Cause.** Nothing removes the half-made folder, and Patroni does not found a cluster in it. This comes from reading the code.

**Fix.** None yet. Running `initdb` in a temporary folder would not be enough. Patroni first claims the founding with a key in
etcd that has no lease, and no member founds a ledger while that key is there. A crash just after `initdb` also leaves a
whole folder without the roles and the database. A fix must delete both the key and a folder, and so needs proof that no
commit was ever acknowledged. That has not been built.

**Cost.** None so far.

**Test.** `tests/known_issues/test_replicated_ledger.py::test_a_crash_while_the_ledger_is_founded_is_overcome`, which is expected
to fail.
