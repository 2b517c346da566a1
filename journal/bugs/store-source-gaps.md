# The first fix for stale stores had four gaps

**Status.** Fixed.

**Found by.** An outside test of this release's fixes.

**How it showed.** Exchanging two files of equal size and date caused no import. A spare shard of 0.2.0 without its files was
frozen with new shards. `local up` made no freeze after one by hand, or when a running site's store was deleted.

**Cause.** The files' digests were sorted. A store of unknown files agreed with any other shard. The command's record did not name
its freeze, and it skipped stores that do not open.

**Fix.** The digests keep their order. Shards of known and unknown files are not combined. The record names its freeze, and a
running site's missing store is imported.

**Cost.** If only some of a sharded site's machines still have the files at the upgrade, the site waits until the others have them
too. `local up` repeats a freeze that was made by hand.

**Test.** The unit tests in `crates/importer/src/importer.rs` and `worker_pool/manifest.rs`, and two tests in
`tests/operating/test_new_genotypes.py`.
