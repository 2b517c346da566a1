# A damaged hash in the newest entries stops the whole ledger

**Status.** Open.

**Found by.** A reading of the code, while [a similar bug](damage-taken-for-rollback.md) was fixed.

**How it showed.** If the sites remember an entry whose stored hash is damaged, and no sound entry follows it,
the coordinator names the entry and serves nothing until a repair.

**Cause.** Nothing then proves that the ledger has the sites' position, and a new entry would follow the
damaged hash.

**Fix.** None yet. Published results could be served while nothing is written, as they are after a damaged
event. But a serving coordinator also shows the sites its head, and they would then remember the damaged hash, which a repair
turns into a false rollback. Every append and announcement would have to be held back, and that has not been built.

**Cost.** None so far.

**Test.**
`tests/known_issues/test_ledger_damage.py::test_a_damaged_hash_of_the_newest_entry_does_not_stop_other_scans`,
which is expected to fail.
