# The drafts of `site check` can go round in a circle

**Status.** Fixed.

**Found by.** An outside test of changing genotypes.

**How it showed.** For an X with diploid men in its own entry of `files`, the drafts alternated between `sex` and `haploid_ds`. Its variants stayed set aside.

**Cause.** `add_draft` offers a whole entry, but puts only the new declarations in it.

**Fix.** A drafted entry keeps its declarations.

**Test.** `tests/e2e/test_drafts.py`.
