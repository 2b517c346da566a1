# A scan of one ancestry says that a sound site's alleles are reversed

**Status.** Fixed.

**Found by.** An outside test of the analyses.

**How it showed.** A mostly European site had 85% of an African stratum. The scan's notice said that its effects had the wrong sign, although all sites had the same frequencies within the stratum.

**Cause.** `frequency_pairs` subtracts the frequency among all of the site's people from the pooled one among the analysed.

**Fix.** A site whose frequencies seem reversed counts them again among the analysed people, and judges by that. Where under 30 of them have a call, everybody's frequency stands: an outside test showed that our first version acquitted such a site. Only such a site reads the surveyed chunks again. Abstaining when a scan leaves out most of its people was tried and undone: the largest site's truly reversed alleles then got no notice in a scan of men.

**Test.** `test_a_scan_of_one_ancestry_does_not_accuse_a_sound_site` and `test_reversed_alleles_are_named_although_the_stratum_has_few_of_the_sites_people`.
