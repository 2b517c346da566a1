# A reduced scan's metadata gave a sample that no row has

**Status.** Fixed.

**Found by.** An outside test of the clients.

**How it showed.** A scan was reduced before its first row. Its GWAS-SSF metadata and its report gave 5,677 people, and every row
4,381.

**Cause.** They took the largest site set, although it had no rows.

**Fix.** They take the largest that has rows. The status still counts the people of the sites that were asked for, beside its
notice of the reduction.

**Cost.** None.

**Test.** `the_report_and_the_metadata_describe_the_rows_that_there_are` in `crates/report`.
