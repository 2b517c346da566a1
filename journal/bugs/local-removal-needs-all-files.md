# `local up` cannot remove a site once another has deleted its imported files

**Status.** Open.

**Found by.** Not recorded.

**How it showed.** One site's imported genotype file was deleted, and another site's folder was removed. `local up` failed, saying that the first has no genotypes.

**Cause.** `change_sites` looks for the input files of every remaining site, although their stores would do.

**Fix.** None yet. It could look only at the sites that join.

**Test.** `test_a_site_can_be_removed_after_another_has_deleted_its_imported_files` is expected to fail.
