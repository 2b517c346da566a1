# A merge or an array hides a lost stretch

**Status.** Fixed.

**Found by.** An outside test of the sites' files.

**How it showed.** Two thirds of a site's people lacked 20% of a chromosome. After `bcftools merge`, no notice said so. An array beside an imputed file hid a gap of the whole site.

**Cause.** The check counted records and not calls, and pooled the files.

**Fix.** It also looks for gaps without the sparse files. Each person's calls are searched for one too, at up to 2,000 evenly spaced variants of a chromosome. Counting while the chunks are encoded was rejected, since a shard or a resumed import sees only some.

**Cost.** Those records are read twice. Among missing calls, a gap must span about 1.5% of a chromosome.

**Test.** `an_array_hides_no_gap_of_the_imputed_file_beside_it` and `a_merge_hides_no_stretch_that_a_batch_lacks` in `crates/genotypes/tests/genotypes/coverage.rs`.
