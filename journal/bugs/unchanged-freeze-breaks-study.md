# A freeze of unchanged files makes the same `study submit` fail

**Status.** Fixed.

**Found by.** An outside test of analyses while the data change.

**How it showed.** After such a freeze, repeating a complete study's submission said to choose a new name, which would run it all again. `--stepwise` asked for a new scan.

**Cause.** Every freeze has a new digest, which `StudyRow::label` includes.

**Fix.** A known study's rows are resolved on its own freeze, as a request key's are, and a notice says that the freeze is an earlier one. `--stepwise` still needs a scan of the present freeze, as its manual says, since no new scan runs on another.

**Test.** `test_a_study_can_be_submitted_again_after_a_freeze_of_unchanged_files` in `tests/e2e/test_repeated_commands.py`.
