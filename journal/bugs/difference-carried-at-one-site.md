# The carriers by whom two scans differ can all be at one site

**Status.** Open.

**Found by.** A review of the rules for one site's sums.

**How it showed.** The men who carry a variant are all at one site. A scan of the men would withhold it, but the scans of everybody and of the women both
publish it, and differ by those men's alleles. Nothing says at which site they are, or that it is only one.

**Cause.** The two scans differ at every site, and each has carriers at three. Nothing counts the carriers among the people in their difference.

**Fix.** None yet. Each batch would have to count carriers among the people of its difference from every earlier scan, and from every combination of
them. A withheld row would then itself say that the difference has few carriers.

**Cost.** None so far, since nothing has changed.

**Test.** `test_a_stratum_does_not_show_the_other_carriers_at_one_site` in `tests/known_issues/test_disclosure.py`.
