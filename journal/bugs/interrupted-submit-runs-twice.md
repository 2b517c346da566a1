# Repeating an interrupted `scan submit` can run the scan twice

**Status.** Fixed.

**Found by.** An outside test of the clients.

**How it showed.** There were two scans and no warning if the id could not be printed, if the charter's folder was read-only, or if a freeze came in between.

**Cause.** The automatic request key is forgotten before the id is printed. `AutomaticKey::new` also hashes the freeze, and drops the error of its write.

**Fix.** The key is forgotten last, leaves out the freeze, and is then treated like one that the user gave. After a new freeze the command fails once and names the scan, since a first fix returned the old genotypes' rows unasked. Where the charter's folder cannot be written, the command prints the key before it submits, and a repeat must pass it.

**Test.** `test_a_scan_whose_id_could_not_be_printed_is_not_submitted_twice` in `tests/e2e/test_repeated_commands.py`.
