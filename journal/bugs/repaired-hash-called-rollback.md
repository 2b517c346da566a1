# A repair of the newest hash was taken for a rollback

**Status.** Fixed.

**Found by.** An outside test of this release's fixes.

**How it showed.** After the repair that its message advised, a running coordinator said that the ledger lacked its newest entry,
and noted that in the ledger and its backups.

**Cause.** The coordinator had read its own position from the damaged entry, and kept it as evidence.

**Fix.** A position that was read from a damaged entry is no evidence. One with a flipped bit is not taken up at all, so that no
site is shown it.

**Cost.** A coordinator that starts reads the newest entry once.

**Test.** `tests/faults/test_ledger_damage.py::TestReading::test_a_repair_of_the_newest_hash_is_not_a_rollback`.
