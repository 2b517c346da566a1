# A group's withheld frequency was the difference of two published ones

**Status.** Fixed.

**Found by.** An outside test of the rule on sites' shares.

**How it showed.** One site had 95% of its group's alleles, but few cases. Scans of all sites and of the other group gave its counts with a correlation of 0.998.

**Cause.** Information was weighed in each group, and alleles only in the whole scan.

**Fix.** Both are weighed in the same sets.

**Cost.** Two more blurred totals for each row and further group. Such a variant is withheld from the scan of all sites.

**Test.** `test_the_alleles_of_each_group_must_be_shared`.
