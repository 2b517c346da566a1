# A test failed by chance while it listed processes

**Status.** Fixed.

**Found by.** A run of all tests on a busy machine.

**How it showed.** One case of `test_an_estimate_is_right_or_absent` passed, and then ended in `ProcessLookupError` while it stopped its cluster. Any test with a cluster could have.

**Cause.** The pattern `/proc/[0-9]*/cmdline` examines every process, outside the code that allows for one that has ended. Python lets that error through if the process is just ending.

**Fix.** The tests list `/proc` by name, and read each file where errors are allowed for. `test_true_causes.py` had a like race, which is closed too.

**Cost.** None.

**Test.** None: the window is within one system call.
