# An import at an upgrade withheld every pool

**Status.** Fixed. No release had it.

**Found by.** An outside test of the upgrade from 0.5.0.

**How it showed.** Sites declared `targets = "genes"` and imported again, which changed only variants outside genes. The pools with an estimate fell from 70 to none.

**Cause.** [The first fix](upgrade-withholds-every-pool.md) needed the whole store to match the last freeze, and no freeze can come between the upgrade and that import.

**Fix.** Before an earlier release's store is checked or replaced, its chunks' digests and its pools' checksums go into the file `pools-at-upgrade` beside it. If those digests give the genotypes of the last signed freeze, only the pools with other checksums count as changed.

**Cost.** A worker sends that record when it joins, which is about 35 bytes for each chunk and 13 for each pool. If the people or the list have changed too, all pools still need the consent.

**Test.** `test_an_import_before_the_next_freeze_withholds_only_the_pools_that_it_changes`.
