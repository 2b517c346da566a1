# Everyone less two strata left a difference that the last scan's sites could not see

**Status.** Open for covariates, for traits in other units, and for two ways of dividing people. Fixed for a trait on everyone and its version in one part.

**Found by.** An outside test of the history of scans.

**How it showed.** A trait was scanned in everyone, a version with one corrected value in women, and then the trait in men. That gave the person's genotypes at 216 of 217 variants, if her site had only women.
Two privacy groups did the same, and gave one site's own sum if it had measured the trait again. So did men and women, if one site's new values were unrelated to its old ones. Release 0.3.0 has it too.

**Cause.** The people whom the second scan lacks hid the difference from the pair check. The distance check would find it in the third scan. But a site that analyses nobody there regresses nothing, and may not even be in the job.
And a site with over half of a trait left was taken to lack a term.

**Fix.** Two versions of a trait are now also compared among the people whom both scans analyse. The second is held if they differ there in under ten people or at under three sites, and a third scan would miss one of those sites.
That is so if both scans have the same people there, or if its values are unrelated. A site that has consented to the difference counts nobody, so an approved scan can run again on one group.

Holding every such pair would be simpler. We did not, since after one correction it would hold each new stratum of the trait, although the distance check can judge those when the last one comes.

Covariates and multiples of a trait are not compared in this way. By reading, men and women of one version less the young and the old of another still pass too, if the last scan lacks the site.

**Cost.** A corrected trait's first scan on one privacy group now waits for a rebuild or an approval, as a repeat on all sites does. A job without some sites takes about one more round.
No further scan was held in [the runs for people with calls](values-among-people-with-calls.md), which have one group.

**Test.** `shared_people.rs` in `crates/disclosure`. Its `a_covariate_does_not_differ_in_one_person_of_a_cohort_of_women` is expected to fail.
