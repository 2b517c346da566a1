# A copied file blocks freezes at a site whose earlier store lacks another

**Status.** Open.

**Found by.** An outside test of the operator's tools.

**How it showed.** Under 0.3.0 a site removed one file, and `cp` gave another a new date. After the upgrade and `--trust-earlier`, it declined every freeze.

**Cause.** 0.3.0 recorded only each file's size and date, so a copy looks like a correction.

**Fix.** None yet. Letting `--trust-earlier` record the new dates was rejected, since exchanged ids keep a file's size too. The present files' variants could be compared with the store.

**Test.** `an_earlier_store_that_lacks_a_file_is_current_after_another_was_copied` in `crates/site` is expected to fail.
