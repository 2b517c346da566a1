# Repeating an interrupted `scan submit` can run the scan twice

**Status.** Open.

**Found by.** An outside test of the clients.

**How it showed.** There were two scans and no warning if the id could not be printed, if the charter's folder was read-only, or if a freeze came in between.

**Cause.** The automatic request key is forgotten before the id is printed. `AutomaticKey::new` also hashes the freeze, and drops the error of its write.

**Fix.** None yet. The key should be forgotten last, leave out the freeze, and be kept in the user's own folder.

**Test.** `test_a_scan_whose_id_could_not_be_printed_is_not_submitted_twice` is expected to fail.
