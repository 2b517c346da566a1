# A vast value rounded a covariate's other values, and rows were wrong

**Status.** Fixed.

**Found by.** [A search for rows that miss the bound](../testing-the-allowances.md).

**How it showed.** A logistic scan's site covariate had values of 7e11 or more times the others' spread. Its rows were `OK`, but off by up to 9e-6.
From about 1e10 on, other scans failed as "cannot be fitted accurately", or lost some estimates.

**Cause.** Columns are centred without weights, which leaves the other values about five digits. That is harmless until the vast ones lose their weight, and the others decide the coefficient.

**Fix.** A null fit that does not prove itself now fails, and names the covariate, if some site's extreme values widen its range over 1e10 times.
With 1, 6 or 100 values of up to 1e12, the scans that remain had 53,088 rows. None was wrong, two had no estimate, and the worst error was 2.5e-7.

Centring under the weights would keep those scans. We did not build that, since the search for separation [is unsound there too](coded-people-left-out.md#the-rule-for-vast-values).

**Cost.** Scans with a ratio between 1e10 and about 1e11 now fail, although most were right. A fit that needs the search takes one more round, which counts the sites that have such a value in each covariate.

**Test.** `a_value_that_rounds_the_others_away_gives_no_wrong_row` in `crates/kernels/tests/exactness`.
