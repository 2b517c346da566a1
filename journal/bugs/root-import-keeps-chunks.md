# An import by root left the new chunks to root

**Status.** Fixed.

**Found by.** An outside test of the importers.

**How it showed.** After root had imported into a node's store, `chunks.N` was root's, while every other file kept its owner.

**Cause.** Replaced files keep their owner, but each import writes its chunks under a new name.

**Fix.** A new data file gets the owner of the store's `lock`. The folder's owner is not used, since a node that runs as root must not give its genotypes away.
So a store that root has made in the first place is still root's.

**Cost.** None.

**Test.** `test_an_import_by_root_leaves_the_store_to_its_owner`.
