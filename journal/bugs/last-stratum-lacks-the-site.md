# Everyone less two strata left a difference that the last scan's sites could not see

**Status.** Fixed.

**Found by.** An outside test of the history of scans.

**How it showed.** A trait was scanned in everyone, a version with one corrected value in women, and then the trait in men. That gave the person's genotypes at 216 of 217 variants, if her site had only women.
Two privacy groups did the same, and gave one site's own sum if it had measured the trait again. So did men and women, if one site's new values were unrelated to its old ones. Release 0.3.0 has it too.

**Cause.** The people whom the second scan lacks hid the difference from the pair check. The distance check would find it in the third scan. But a site that analyses nobody there regresses nothing, and may not even be in the job.
And a site with over half of a trait left was taken to lack a term.

**Fix.** Two versions of a trait are now also compared among the people whom both scans analyse. The second is held if they differ there in under ten people or at under three sites, and a third scan would miss one of those sites.
That is so if both scans have the same people there, or if its values are unrelated. A site that has consented to the difference counts nobody, so an approved scan can run again on one group.

At first that also held related traits that only two sites both have, which an outside test found. The shared people must now be at three sites, since the pair check holds the third scan otherwise.

Holding every such pair would be simpler. We did not, since after one correction it would hold each new stratum of the trait, although the distance check can judge those when the last one comes.

An outside test showed that the leak remains if the site has up to twenty people in the last scan, who are too few for a regression, or if it lacks only the last of three strata.
The second scan cannot know which stratum comes last, so that site would have to judge what is left without people of its own. That has not been tried.

Covariates and multiples of a trait are not compared in this way. By reading, men and women of one version less the young and the old of another still pass too, if the last scan lacks the site.

**Cost.** A corrected trait's first scan on one privacy group now waits for a rebuild or an approval, as a repeat on all sites does. A job without some sites takes about one more round.
No further scan was held in [the runs for people with calls](values-among-people-with-calls.md), which have one group.

**Test.** `shared_people.rs` in `crates/disclosure`. Three of its tests, for a covariate, five men and three strata, are expected to fail.

**Later.** [The subtraction check](../subtraction.md) closed the cases that were left, since all sites subtract a combination that any of them finds. Those three tests now pass.

Scans that are made for the purpose can still [hide the difference from that check](copies-hide-the-nearest-column.md).
