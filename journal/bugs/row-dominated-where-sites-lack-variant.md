# A row can be nearly one site's own where the other large sites lack the variant

**Status.** Open.

**Found by.** An outside test of the rules for one site's sums.

**How it showed.** One site had a trait for 1,900 people and two for 15 each. Three more had it in full, but their files lacked 20 variants.
The scan was not held, 14 of those rows were published, and their `BETA` had a correlation of 0.993 with the large site's own.

**Cause.** The [share check](trait-varies-at-one-site.md) weighs the sites once for each scan. The rules for each variant only count sites,
however few people they analyse.

**Fix.** None yet, and none has been tried. Counting only the large sites would withhold rare variants in every uneven consortium, and every row of
a scan to which a dominant site has consented. Each batch should instead add the rounded weights of the sites that hold a variant, and withhold
it if a site without such a consent dominates them. That needs two more rounds, and a plan that says whether the sites have consented.

**Cost.** None so far, since nothing has changed.

**Test.** `test_a_row_is_not_one_sites_own_where_the_other_large_sites_lack_it` in `tests/known_issues/test_disclosure.py`.
