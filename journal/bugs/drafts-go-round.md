# The drafts of `site check` can go round in a circle

**Status.** Open.

**Found by.** An outside test of changing genotypes.

**How it showed.** For an X with diploid men in its own entry of `files`, the drafts alternated between `sex` and `haploid_ds`. Its variants stayed set aside.

**Cause.** `add_draft` offers a whole entry, but puts only the new declarations in it.

**Fix.** None yet. It should keep the entry's own declarations.

**Test.** `test_the_drafts_of_an_entry_do_not_go_round_in_a_circle` is expected to fail.
