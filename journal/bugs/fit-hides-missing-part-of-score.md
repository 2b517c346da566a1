# A fit hides that a site lacks most of its score

**Status.** Fixed.

**Found by.** An outside test of the analyses.

**How it showed.** The largest site lacked chromosome 6, and the odds ratio was 1.68 for 2.24, without a notice.

**Cause.** A site's warnings were matched with the scanned and conditioning variants only, of which a fit has none.

**Fix.** They are matched with a score's variants too. Each site also counts its calls at 256 variants that are drawn in proportion to the score's variance, and says so in tenths if it lacks a tenth or more. That also finds a sparse array, which lacks no whole chromosome.
The estimate stays as the manual defines it.

**Test.** `test_a_study_of_fits_has_one_scores_weights_and_names_a_site_that_lacks_part`.

**Cost.** A site reads those variants once for each score, and remembers the counts.
