# Some damage to a database's own structures stops more than it has hit

**Status.** Open.

**Found by.** The test that damages bytes at random, and a reading of the code.

**How it showed.** A damaged page of the embedded ledger's tree, or of PostgreSQL's watermark or leases,
cannot be repaired in place, and can stop the coordinators until a restore. With the first page of an index or
the index of large values damaged, PostgreSQL gives a backup few entries or none until `ledger repair` has
run. A damaged schema version is refused like a later release's.

**Cause.** The database fails before it reaches the sound rows. Without data checksums, PostgreSQL may leave a
row out with no error, which only `ledger check` is sure to notice. That was not tested.

**Fix.** None yet. A backup and a restore into an empty place keep every entry that was not hit.

**Cost.** None so far.

**Test.** `crates/ledger/tests/ledger/random_damage.rs` requires that these commands fail and name the damage.
`tests/known_issues/test_ledger_damage.py::test_a_repair_mends_a_zeroed_page_of_leases`
is expected to fail.
