# Python showed a notice only for the first scan of a loop

**Status.** Fixed.

**Found by.** An outside test of the clients.

**How it showed.** The second and third scans had the same notice, and no warning.

**Cause.** Python hides a warning that repeats at one place.

**Fix.** Each notice is shown, and those of `wait` name their scan.

**Cost.** None.

**Test.** `tests/e2e/test_python.py::test_each_scan_of_a_loop_gives_its_notice`.
