# A store shrinks when one file of a pattern is away

**Status.** Open.

**Found by.** An outside test of the operator's tools.

**How it showed.** At a restart the store is imported again without that file's variants.

**Cause.** A shorter list of files counts as a change, and not as an absence. This comes from reading the
code.

**Fix.** None yet. Proposed: remember which files were imported.

**Cost.** None so far, since nothing has changed.

**Test.**
`tests/known_issues/test_operator_commands.py::test_a_store_is_kept_while_one_file_of_its_pattern_is_away`,
which is expected to fail.
