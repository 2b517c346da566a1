# A slow expected failure becomes a skip

**Status.** Fixed.

**Found by.** An outside review of the tests.

**How it showed.** After 55 s, the marker of known issues skipped a test that passed or had an unexpected error, even a wrong `BETA`. It skipped a hang too.

**Cause.** It excused whatever a slow machine might explain.

**Fix.** Time excuses nothing, and a hang fails.

**Test.** All of `tests/known_issues` runs under the marker.
