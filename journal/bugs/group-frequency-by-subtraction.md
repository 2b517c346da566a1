# A group's withheld frequency was the difference of two published ones

**Status.** Fixed.

**Found by.** An outside test of the rule on sites' shares.

**How it showed.** One site had 95% of its group's alleles, but few cases. Scans of all sites and of the other group gave its counts with a correlation of 0.998.

**Cause.** Information was weighed in each group, and alleles only in the whole scan.

**Fix.** Both are weighed in the same sets.

**Cost.** Two more blurred totals for each row and further group. On `diverse` with 30,000 people and 3,000 variants, ten scans uploaded 9 to 14 bytes more a row and site, up from 36 to 90. They lost no row.
Where each site lacked a random tenth of the variants, this and the other new rules on shares withheld 7 more of the 30,000 rows, and held no scan.

**Test.** `test_the_alleles_of_each_group_must_be_shared`.
