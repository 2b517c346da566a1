# `lookup` trusted the positions of another build

**Status.** Fixed.

**Found by.** An outside test with other tools' files.

**How it showed.** All 800 known rsIDs of a table lay elsewhere in the list, yet 3 of 200 unknown ones got an unrelated variant's row.

**Cause.** Each row was matched by itself.

**Fix.** [One matcher](../outside-tables.md) counts the IDs that have other positions, and the positions that match nothing. `lookup` then goes by IDs alone and names the
build, while `meta` and `score prepare` refuse the file.

**Cost.** An aligned look-up makes one more request for each freeze.

**Test.** `crates/genotypes/src/outside/tests.rs`, and `tests/e2e/test_after_changes.py`.
