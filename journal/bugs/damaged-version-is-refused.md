# A damaged version kept a database from healing

**Status.** Fixed.

**Found by.** The test of random damage, and an outside test of the ledger.

**How it showed.** After one flipped bit in the schema's version, the coordinator asked for a later release. One in byte 18 of SQLite's header left the database read-only.

**Cause.** The version was stored once, with no check, and SQLite reports the other flip as a lack of permission.

**Fix.** The version is stored twice, and an unknown one counts as a later release's only if both agree. A writable file whose header forbids writing counts as damaged.

**Cost.** Every later schema must store its version twice.

**Test.** `test_a_database_with_a_damaged_version_is_refilled` and `test_a_later_releases_database_is_left_alone` in `tests/faults/test_ledger_damage.py`.
