# A row can be nearly one site's own where the other large sites lack the variant

**Status.** Open.

**Found by.** An outside test of the rules for one site's sums.

**How it showed.** One site had a trait for 1,900 people and two for 15 each. Three more had it in full, but their files lacked 20 variants.
The scan was not held, 14 of those rows were published, and their `BETA` had a correlation of 0.993 with the large site's own.

**Cause.** The [share check](trait-varies-at-one-site.md) weighs the sites once for each scan. The rules for each variant only count sites,
however few people they analyse.

**Fix.** The case of one site is fixed for a single scan, though [not for the difference of two](dominated-row-by-subtraction.md). After the carrier filter, each batch adds the numbers of calls. For a variant with any missing, each site
then says whether it has over 90% of them, at over twice its odds among all the scan's people, and if one does the variant is withheld. The admission
has accepted those odds, with consent where it was needed, so the plan need not say who consented. No sum of dosages is opened before this. The sites
learn a withheld variant's number of calls, which its row used to show, and that some site dominates it.

That left two cases. Two sites could have over 99.5% of a row's people if a third had a handful. And in an outside test of this release's fixes, a variant's
holders had equal numbers of people but 781, 5 and 5 cases, and `Z` had a correlation of 0.987 with the first site's own.

So where some site has calls for at most half of its people, the holders are now weighed as the share check weighs a scan, by their people and by the
trait's sum of squares. The variant is withheld if one site has over 90% of the trait, at over twice its odds in the scan. It is also withheld if under 0.5% of
the people or of the trait is left beside two sites, although more is left in the scan. The whole scan is weighed in the same rounds, so the plan
still need not record consents. A conditioning variant gets the same test.

Exact weights would have been a new leak. The sites know who lacks a variant, so the total without that site would give its number of cases, and two strata
could give one person's status. A weight is therefore a whole number of 0.5% steps, and depends on a site's calls only through a power of two. The sites do learn
a lacking site's share of the trait to about that step, which the `SE` of a binary trait's rows already suggests. The rounding can let a row at 95% pass.

**What stays open.** A site with under 0.25% of a scan weighs nothing. If two large sites have only such sites beside them, the scan looks like one to which
the two have consented, and the rule for two sites does not apply. Finer steps would show more of each small site. In a scan to which two sites have
consented, that rule does not protect another pair either. Closing both takes a plan that records the consents.

**Cost.** Under `standard` and `strict` each batch takes one more round, and two if calls are missing. No variant with complete calls is withheld,
nor any of which no site has 90%. In the test, 12 of 30 variants are withheld, against none before, and they are the 12 that one site dominates.

That outside test counted the withheld variants among 400, before and after the fix, where sites lack variants independently:

| consortium | complete trait | trait that the small sites half lack |
|---|---|---|
| one site has 90%, and the others lack 30% of the variants | 29, then 65 | 80, then 112 |
| one site has 80% | 20, then 54 | 39, then 75 |
| one site has 60% | 15, then 21 | 28, then 59 |
| sites of 50% and 44% and four small ones, each lacking 15% | 13, then 34 | 47, then 96 |
| ten sites from 34% down to 3%, each lacking 20% | 0, then 0 | 0, then 0 |

The `diverse` preset did not change.

Weighing the holders takes three more rounds, in a batch with a variant that some site mostly lacks. These are the withheld variants among 400, before and
after it, under `standard`. Each consortium has 3,000 to 10,000 people, and 2% of the calls are missing. The last trait has 40% cases at every other site, and 2% at the rest.

| consortium | quantitative | 20% cases | 1 case in 500 | uneven cases |
|---|---|---|---|---|
| three sites, each lacking 10% of the variants | 113, 113 | 113, 113 | 113, 113 | 113, 113 |
| one site has 90%, and five others lack 30% | 64, 64 | 64, 64 | 329, 329 | 64, 217 |
| one site has 60%, and five others lack 30% | 7, 7 | 7, 7 | 89, 89 | 7, 32 |
| sites of 50% and 44% and four small ones, each lacking 15% | 58, 58 | 58, 84 | 252, 252 | 58, 90 |
| ten sites from 34% down to 3%, each lacking 20% | 0, 0 | 0, 0 | 109, 109 | 0, 1 |
| six equal sites, each lacking 20% | 1, 1 | 1, 1 | 1, 1 | 1, 1 |

In each of the 237 further rows, one site did have over 90% of the holders' variation. In the synthetic consortia of 14 sites, 30,000 people and 4,000 variants,
the default and `diverse`, no scan changed: 3.0% to 3.3% are withheld under `standard`, 4.4% and 4.9% in one sex, and 22% to 24% under `strict`. No further scan is held.

No approval or consent brings such rows back, and a row does not say which rule withheld it.

**Test.** `test_a_row_is_not_one_sites_own_where_the_other_large_sites_lack_it`, `test_a_row_is_not_two_sites_own_where_the_other_large_sites_lack_it` and
`test_a_row_is_not_one_sites_own_where_its_other_holders_have_few_cases` in `tests/disclosure/test_one_site.py`, and the tests in `crates/regression/src/holders.rs`.
`test_a_row_is_not_two_sites_own_where_the_many_small_sites_lack_it` in `tests/known_issues/test_disclosure.py` is expected to fail.
