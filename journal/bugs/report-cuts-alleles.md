# The report named another allele than the lead's

**Status.** Fixed.

**Found by.** An outside test of the clients.

**How it showed.** A long insertion was shown as a shorter one, which was another listed variant.

**Cause.** Alleles and IDs were cut with no mark.

**Fix.** A cut one ends in an ellipsis and its length.

**Cost.** None.

**Test.** `the_report_and_the_metadata_describe_the_rows_that_there_are` in `crates/report`.
