# The largest site passes the rules on 90%

**Status.** Open.

**Found by.** An outside test of the disclosure checks.

**How it showed.** A site had 77% of the genotyped people and 95% of the analysed. The scan ran without a hold or consent, and its effects had a correlation of 0.97 with the site's own.

**Cause.** `Part::dominates` multiplies the limit by the site's odds among the genotyped. The limit for each variant, in `MaxOdds::new`, rises with the scan's odds too.

**Fix.** None yet. Such a site could be asked for its consent once.

**Test.** `test_a_scan_is_held_if_the_largest_site_has_nearly_all_of_its_people` is expected to fail.
