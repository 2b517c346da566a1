# A site's own fill can show its allele frequency

**Status.** Open for the two codings of X, and for scans whose people differ a little at every site. Otherwise fixed. It came with [the fill by each site's own mean](../site-fill.md).

**Found by.** A second reader of that change.

**How it showed.** One site of six lacked 200 calls of each variant. The same linear scan ran under 0.4.0 and after the upgrade, with no hold. `BETA` and `SE` then gave the distance of that site's frequency from `ALT_FREQ` to 0.00035, for somebody who knows the site's size and the trait's sum of squares.
Where one site had 300 of 360 missing calls, one scan with `--case-freq` gave its frequency to 0.002.

**Cause.** The two definitions differ only in what the sites with missing calls put in their place. The admission compares columns, which are the same. The rule for shares allows one site 90% of the fills.

**Fix.** The part about `--case-freq` is fixed. A site's mean is its part of the total divided by its fills, so the rule for shares now weighs the fills' squares. A site with 300 of 360 then has 99%, and the largest of fourteen uneven sites about 65%.

In the repeat across definitions, `SE` alone shows the difference, so any trait of the same people does. These ways were considered.

| way | why not |
|---|---|
| withhold the rows whose fills are mostly one site's, in later scans of those people | After an upgrade, every complete trait would lose the variants of any one site's batch, for good |
| hold the first such scan until the sites with missing calls consent | Every upgraded consortium's first scan would wait for nearly all of its sites. They cannot really refuse, since the earlier fill gives false hits |
| keep the earlier fill for people who were scanned with it | It keeps those false hits, and a row would depend on the history |
| **apply [the rule for dominated differences](../weighing-differences.md) to the fills** | Chosen |

Two such scans differ in the people whose dosages are filled. So the rule needs only a fourth kind of difference: a site must consent if it has 20 fills, and over 90% of all fills, at over 1% of the sampled variants.
That asks one site, once for each set of people, and only where one of its batches lacks variants. Imputed files have no fills, and calls that fail at random at all sites hold nothing. A site that refuses can fill those calls itself.
Each new record of the history says that its scans fill by site, in a field that earlier releases' padding reads as false. The vote on that shares a round, so a consortium without earlier scans takes no further round.

The first version compared only scans of the same people at every site. A reviewer noted that two scans of complementary sites add up to one of everybody, with no noise at all. So equal people at one site are now enough.

**What remains.** A scan that leaves out some people at every site is not compared. Its `SE` then has those people's noise, which by estimate is over a quarter of the difference in the case above. The two codings of X are not compared either.

**Test.** `test_case_frequencies_are_right_and_never_give_one_sites_mean` covers `--case-freq`, and `test_a_repeat_needs_the_consent_of_a_site_that_has_nearly_all_the_fills` the repeat.
No stored consortium of 0.4.0 has such a site, so that test takes calls from one after the upgrade. It shows the hold, and does not repeat the attack's arithmetic.
`test_leaving_out_some_people_at_other_sites_does_not_avoid_that_consent` fails on the first version. The fixture has too few sites for two groups, so the sum of two halves is not tested.

## Known issue: One site's data, rank 70

**The allele frequency of a site that has most of a variant's missing calls can follow from two scans:** those with the two codings of X, or one of release 0.4.0 or earlier and a later one of slightly other people.

**Meanwhile.** Have that site `exclude` the variants that many of its people lack.

**Shown by.** none yet
