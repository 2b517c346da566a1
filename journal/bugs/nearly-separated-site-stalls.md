# A site that its own covariates nearly separate can cost a scan many estimates

**Status.** Open.

**Found by.** `bench/fresh_rows --seed 8684253 --only 14`, at `60b49111`.

**How it showed.** 150 of one logistic scan's rows were `NO_CONVERGENCE`, although the pooled fit has an ordinary estimate. Its other 1,791 were right.
One site had 119 people, four cases and three site covariates, and a case had the largest value of one of them.

**Cause.** In the row that we traced, the decrement was 9e-6 after five rounds. That site's step in its last own column was then huge, nearly every later round had no system, and the climb gave up after 105.
We think that this column's weights have all but vanished, so that its step is mostly rounding.

We first suspected the new ways of building a site's columns, since `cb68241b` lost only one row. But rounding decides in both programs. With the six orders of the site covariates,
`cb68241b` lost 0, 11, 11, 0, 5 and 0 of the first 120 or so variants, and `60b49111` lost 9, 0, 6, 0, 23 and 0.

**Fix.** None yet. A site could hold a direction still if its information is within rounding of zero.

**Test.** None but that command.
