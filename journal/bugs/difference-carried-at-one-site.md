# The carriers by whom two scans differ can all be at one site

**Status.** Open.

**Found by.** A review of the rules for one site's sums.

**How it showed.** The men who carry a variant are all at one site. A scan of the men would withhold it, but the scans of everybody and of the women both
publish it, and differ by those men's alleles. Nothing says at which site they are, or that it is only one.

**Cause.** The two scans differ at every site, and each has carriers at three. Nothing counts the carriers among the people in their difference.

**Fix.** None is built. Two exact allele counts always give their difference, so the only fix is to withhold the later row. `bench/difference_carriers.py` simulates what one earlier scan would cost.

| the scans differ by | 14 sites, 620,000 people | 6 sites, 30,000 |
|---|---|---|
| one sex | 0.0% of rows | 0.0% |
| a fifth, of other ancestries | 13.5% | 23.2% |
| 1,000 people | 6.3% | 8.5% |
| 100 people | 22.5% | 25.0% |

Any two traits differ by their missing values, and allele counts do not depend on the trait. So these losses would add up over all earlier scans, until few rare variants had a row.
A withheld row would also say that the difference has a carrier. The rule is cheap only for the sexes, where chance gave no such row.

Since 0.5.0 [the sites count the carriers of a sample of variants](../rules-for-rows.md) in the difference, and a scan is held if one site dominates at over 1% of them. That replaced a rule of 0.4.0, by which three
of the sites at which a column differs had to carry each variant. That rule stays only where some site differs in under ten people.

**Cost.** Few scans are held, and no row is lost.

**Test.** `test_a_stratum_does_not_show_the_other_carriers_at_one_site` in `tests/known_issues/test_disclosure.py`. `tests/disclosure/test_differences.py` shows the fixed part.

## Known issue: One site's data, rank 30

**The carriers by whom two scans differ can all be at one site.** Nothing says at which. Scans of correlated traits are held if that is so at over 1% of the variants.

**Meanwhile.** None is known.

**Shown by.** `test_a_stratum_does_not_show_the_other_carriers_at_one_site`
