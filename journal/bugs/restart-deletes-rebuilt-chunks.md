# A restart without the genotype files deletes rebuilt chunks

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** All four chunks of a shard that was still lost were deleted when their stand-in restarted while its files were away.

**Cause.** A worker without the files got an empty share, which also tells it to delete its copies.

**Fix.** Such a worker is told nothing while any chunk lacks its holder. It does not serve those copies until its files are back, so the rows of those chunks still wait meanwhile.

**Test.** `a_worker_without_the_files_keeps_its_rebuilt_chunks_until_their_shard_is_back` in `crates/fitting`.
