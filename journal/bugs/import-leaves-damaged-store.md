# `cofit import` reports success and leaves a store without its data

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** After `chunks.N` was deleted, the command said "the store already holds these files", exited with 0 and restored nothing.

**Cause.** It compared only the store's index and records with the files.

**Fix.** It verifies every chunk, and imports again if one is damaged.

A node's repair had a related gap. It read the files of a store of 0.1.0 or 0.2.0 without the forward strand that those releases implied, and so could not restore a chunk with an A/T SNP from a BED.

**Cost.** The command reads the whole store when it has nothing to import.

**Test.** `an_import_on_request_restores_lost_or_damaged_chunks` and `a_store_without_a_source_is_repaired_on_the_strand_that_its_import_implied` in `crates/site`.
