# A spare shard with old genotypes was frozen in

**Status.** Fixed.

**Found by.** An outside test of a consortium's upkeep.

**How it showed.** A machine that was down during a new import came back first. 368 of 724 rows of the next scan were of the old
genotypes.

**Cause.** A gateway combined any shards with the same list and samples, and kept that combination.

**Fix.** A worker reports the digest of its store's files. Only shards of the same files are combined, and a site declines a
freeze while its workers disagree. Stores whose files are gone since before this release have no digest, and are compared only
where they share chunks.

**Cost.** All shards must come from byte-identical files.

**Test.** `test_shards_of_different_files_are_not_frozen_together` in `tests/operating/test_new_genotypes.py`.
