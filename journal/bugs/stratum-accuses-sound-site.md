# A scan of one ancestry says that a sound site's alleles are reversed

**Status.** Fixed.

**Found by.** An outside test of the analyses.

**How it showed.** A mostly European site had 85% of an African stratum. The scan's notice said that its effects had the wrong sign, although all sites had the same frequencies within the stratum.

**Cause.** `frequency_pairs` subtracts the frequency among all of the site's people from the pooled one among the analysed.

**Fix.** A site gives no verdict if it has most of the analysed people while the scan leaves out most of its own. It still votes, so that its error cannot have the others accused. Counting among the analysed would need another pass over genotypes.

**Test.** `tests/e2e/test_sound_sites.py`.
