# A half-submitted study is stuck after a freeze

**Status.** Fixed.

**Found by.** An outside test of the clients.

**How it showed.** A study of 300 rows was interrupted after 256, and a freeze followed. `study wait` and `study export` said to repeat the submission, which said to choose a new name.

**Cause.** `Analyst::study` refuses a partial study to every caller, and [a study cannot change its freeze](unchanged-freeze-breaks-study.md).

**Fix.** Only its approval is refused. `study status`, `wait` and `export` handle the rows that exist, and then fail with the number that is lacking. After a new freeze, the rest must be another study.

**Test.** `test_a_study_that_was_interrupted_before_a_freeze_exports_what_ran` in `tests/e2e/test_repeated_commands.py`.
