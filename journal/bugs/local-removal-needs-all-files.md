# `local up` cannot remove a site once another has deleted its imported files

**Status.** Fixed.

**Found by.** Not recorded.

**How it showed.** One site's imported genotype file was deleted, and another site's folder was removed. `local up` failed, saying that the first has no genotypes.

**Cause.** `change_sites` looks for the input files of every remaining site, although their stores would do.

**Fix.** It looks for files only if a site joins.

**Test.** `tests/operating/test_local_removals.py`.
