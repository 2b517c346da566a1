# `local up` ignores genes that are added later

**Status.** Fixed.

**Found by.** An outside test of the web page.

**How it showed.** A `genes.gtf` that was added between `local down` and `local up` gave no genes.

**Cause.** Only a new cluster looked for the file.

**Fix.** Each start points the coordinators at it, unless their settings name a file elsewhere.

**Test.** `test_genes_that_are_added_later_reach_the_page`.
