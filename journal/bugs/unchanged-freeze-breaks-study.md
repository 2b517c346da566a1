# A freeze of unchanged files makes the same `study submit` fail

**Status.** Open.

**Found by.** An outside test of analyses while the data change.

**How it showed.** After such a freeze, repeating a complete study's submission said to choose a new name, which would run it all again. `--stepwise` asked for a new scan.

**Cause.** Every freeze has a new digest, which `StudyRow::label` includes.

**Fix.** None yet. `freeze` could return the present freeze if nothing has changed, and a known study's rows could be resolved on its own freeze.

**Test.** `test_a_study_can_be_submitted_again_after_a_freeze_of_unchanged_files` is expected to fail.
