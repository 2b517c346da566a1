# Results are combined without proof that they belong together

**Status.** Fixed.

**Found by.** Outside tests of the analyses, and an outside record of requests under load.

**How it showed.** Each of these passed without a notice.

- After an update of the ages, `age<55` and `age>=55` counted as disjoint, and `meta` had 11,746 of 10,000 people.
- Scans with and without `--x-males 0/1` gave a false interaction of `LOG10P` 17. Cox scans with different `--time` passed too.
- Strata of a categorical column with numeric codes counted as ordered, unless `--by` had made them.
- A randomisation whose fits straddled a recalibration gave 0.484, where the two versions give 0.507 and 0.433.
- A PheWAS had two sets of weights under one score's name, and gave −0.32 and +0.28 for one effect.

**Cause.** Only the requests' text was compared, by a list of five options. A plan's pins are specific to its scan.

**Fix.** Each plan has a `DataVersion`, and `client::agreement` compares those and every option that is not declared harmless. [The decision](../versions-of-data.md) has the alternatives.

**Test.** `tests/e2e/test_combined_results.py`, `test_a_study_of_fits_has_one_scores_weights_and_names_a_site_that_lacks_part`.

**Cost.** Strata that straddle a withdrawal are refused as well, and must be scanned again. A plan takes no further round. Results of releases up to 0.5.0 still combine with each other, under a notice.
