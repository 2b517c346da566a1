# A whole VCF is stopped as cut short

**Status.** Fixed.

**Found by.** An outside test of the fixes to input files.

**How it showed.** An uncompressed VCF from plink2 lacked the last 2.4% of a chromosome's listed variants.

**Cause.** Any early end of over 2% stopped the import, although a union of the sites' variants often reaches further
than one site's.

**Fix.** Up to a tenth, the site adds nothing there and scans get a notice. The file cannot show whether it is whole.

**Cost.** A whole uncompressed file that ends earlier still must be compressed.

**Test.** `a_file_that_is_cut_between_records_is_not_taken_for_whole` in `crates/genotypes/tests/genotypes/coverage.rs`.
