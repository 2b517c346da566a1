# Moving the audit files twice destroyed lines

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** `mv state/audit/*.log archive/` was run after each of two scans. The first scan's lines were then nowhere. A nightly move lost the start of every day.

**Cause.** The gateway made a file of the same name again, and the second move replaced the first part with it.

**Fix.** The note of the log's end says which day was written last. If that is today and its file is gone, the new file's name also has the time, and sorts after the first.

**Cost.** A day can have several files.

**Test.** `test_moving_the_files_again_and_again_loses_no_line`.
