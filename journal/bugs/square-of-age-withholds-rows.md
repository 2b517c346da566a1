# Age and its square cost a band of ages half of its rows

**Status.** Open for a conditioning variant, which still meets the old rule. Fixed in the rows.

**Found by.** A trial of a paper's plan, with `--by age:50,60 --covar age,age^2,sex`.

**How it showed.** The band from 50 to 59 withheld 1,683 of 3,509 rows as `shared_covariate`. The bands beside it lost 1 and 3.

**Cause.** Within a decade, age explains all but 5e-4 of its square, so every site took the square for a formula of its own. The formulas' coefficients differed only by noise, but their rounded labels still divided the sites.
A variant then needed carriers at three of the few sites that had another label.

**Fix.** A formula hides a site from a total only if it leaves far less there than elsewhere. The null fit's basis gives the pooled variance of any combination, so each site compares the two by itself, with no further round.
A formula that leaves a quarter of the pooled variance has no label. A single covariate needs only a thousandth to count as supplied.

The test of a conditioning variant comes before the null fit, and has no basis. It labels every formula as before, and so may refuse a rare variant that has a row.

**Cost.** None.

**Test.** `test_age_and_its_square_cost_rows_only_where_the_sites_have_other_decades` in `tests/disclosure`, which failed without the fix.

## Known issue: Smaller broken promises, rank 74

**With `age` and `age^2` in a narrow band of ages, a rare variant that has a row can be refused under `--condition`.**

**Meanwhile.** Leave out the square in such a band.

**Shown by.** none yet
