# Each model gets new noise in the test of one site's difference

**Status.** Open.

**Found by.** [A trial of a whole paper](../a-paper-from-the-manual.md).

**How it showed.** Four of 1,266 conditional scans were held for differing from earlier scans "mostly at one site", although each had the people and the trait of a scan that had run. In a second run, 27 were.
In the test, 30 dry runs of the same people differ only in an unrelated covariate, and 10, 15 and 13 of them were held in three consortia.

**Cause.** Every site adds [noise](../rules-for-rows.md) to the totals of that test. It follows from the two scans' recipes, so that a repeat has nothing to average. A further covariate or conditioning variant makes another recipe.

**Fix.** None yet. Skipping the comparison for people who were scanned before would stretch an approval beyond its variants. The noise could follow from the sets of people instead, which has not been tried.

**Test.** `test_a_further_covariate_does_not_change_whether_one_site_dominates` is expected to fail.

## Known issue: One site's data, rank 60

**Near its limit, the test of one site's difference decides by chance, anew for each model.** An analyst can add covariates until a held scan passes, and a step of a search for signals can be held although its scan has run.

**Meanwhile.** Ask about an analyst whose dry runs repeat a held scan with other covariates. Approve such a step as you would its scan.

**Shown by.** `test_a_further_covariate_does_not_change_whether_one_site_dominates`
