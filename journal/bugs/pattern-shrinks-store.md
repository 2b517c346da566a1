# A store shrinks when one file of a pattern is away

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** At a restart the store is imported again without that file's variants.

**Cause.** A shorter list of files counts as a change, and not as an absence.

**Fix.** The store lists its files in `imported-files`. If a pattern matches only some of them, and those are unchanged, the
others count as missing and the store is kept. A new file, or one of another size, is taken for a new delivery, and is imported. `local up`,
which had the same fault, fails and names the file.

**Cost.** To drop a file on purpose, the operator changes the settings or deletes `imported-files`. A store has that list only
from its first import by this release.

**Test.** `a_store_is_kept_while_one_file_of_its_pattern_is_away` in `crates/site`, and
`tests/operating/test_local_again.py::test_a_store_is_kept_while_one_of_its_sites_files_is_away`.
