# A half-submitted study is stuck after a freeze

**Status.** Open.

**Found by.** An outside test of the clients.

**How it showed.** A study of 300 rows was interrupted after 256, and a freeze followed. `study wait` and `study export` said to repeat the submission, which said to choose a new name.

**Cause.** `Analyst::study` refuses a partial study to every caller, and [a study cannot change its freeze](unchanged-freeze-breaks-study.md).

**Fix.** None yet. Only its approval need be refused. The other commands could handle the rows that exist, and then fail.

**Test.** `test_a_study_that_was_interrupted_before_a_freeze_exports_what_ran` is expected to fail.
