# `ledger check` passed a damaged index of PostgreSQL

**Status.** Fixed.

**Found by.** It was a known issue without a test.

**How it showed.** The check succeeded although an index was damaged, above all behind a transaction pooler.

**Cause.** The check read the indexes only because of a session's setting, which a pooler drops. It compared two of the eight with their table, and only by their numbers of rows.

**Fix.** Each index is counted against its table, and every row is looked up by its key, with the settings made in the same transaction. Only counting the claims, which have checksums, was tried first, and missed a changed key. `amcheck` was rejected because only a superuser can install it.

**Cost.** A check, and a coordinator's daily one, make three to four look-ups for each entry, and one for each 64 published rows.

**Test.** `test_damage_to_any_index_fails_the_check_with_or_without_a_pooler` in `tests/faults/test_ledger_check.py`.
