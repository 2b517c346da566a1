# `audit check` rejects a true log after the clock was set back

**Status.** Fixed.

**Found by.** An outside test of scans under load and faults.

**How it showed.** It happens if the step crosses midnight (UTC). Each restart adds a break until the false date has passed.

**Cause.** Files are named by the clock, and are checked and continued in the order of their names.

**Fix.** The gateway never opens a file with an earlier date than the newest one.

**Cost.** Until the false date has passed, or that file is moved away, all lines go to it.

**Test.** `a_file_that_a_wrong_clock_named_is_continued` in `crates/site`.
