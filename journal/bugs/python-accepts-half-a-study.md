# Python's `Study.wait()` succeeds for half a study

**Status.** Fixed. No release had it.

**Found by.** An outside test of the clients.

**How it showed.** After an interrupted submission, `wait()` returned the one complete scan of a study of two, with no exception. `cofit study wait` failed.

**Cause.** [An earlier fix](half-submitted-study-stuck.md) made the command print the statuses before it fails. The package dropped any error that came with statuses, and judged only those.

**Fix.** If the command failed and no status explains that, `wait()` raises the command's error.

**Test.** `test_waiting_for_half_a_study_fails` in `tests/e2e/test_python.py`.
