# A restart without the genotype files deletes rebuilt chunks

**Status.** Open in that the chunks are not served. Their deletion is fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** All four chunks of a shard that was still lost were deleted when their stand-in restarted while its files were away.

**Cause.** A worker without the files got an empty share, which also tells it to delete its copies.

**Fix.** Such a worker is told nothing while any chunk lacks its holder. It does not serve those copies until its files are back, so the rows of those chunks still wait meanwhile.

**Test.** `a_worker_without_the_files_keeps_its_rebuilt_chunks_until_their_shard_is_back` in `crates/fitting`.

## Known issue: Hangs and dead ends, rank 58

**A worker that starts without its genotype files does not serve the chunks that it has rebuilt for a lost shard.** It keeps them, but their rows wait.

**Meanwhile.** Put the files back and restart the worker, or start the lost shard's worker.

**Shown by.** `test_a_worker_without_its_files_serves_the_chunks_that_it_has_rebuilt`
