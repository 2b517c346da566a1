# A full disk at an upgrade leaves a site declining scans

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** The site still declined 150 s after it had room again.

**Cause.** The comparison of an earlier release's store with its files was repeated only if a file had been absent.

**Fix.** It is repeated after an error of the store's disk too.

**Test.** `test_a_store_is_confirmed_once_its_index_can_be_written`.
