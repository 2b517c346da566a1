# A review of the thinner arithmetic

Somebody who wrote none of it read [the recipes](recipes.md), [the cheaper second reads](less-second-reading.md), the carriers' quick bound and the packed expansions against their bounds.
**No hole was found in those. Two older ones were, in the float64 projection, and both are closed.**

## Reaching the recipes

One in eight is drawn from a total weight of 23,700, which takes about 100,000 people. Bytes also need own PCs and, at that weight, 43,000 people at the site.
No test chose them by size, and the test of the same bits never ran them through a whole fit. Both now do, and the largest cohorts of `bench/fresh_rows` start with two such scans.

| run, before the fixes | rows | wrong | worst error |
|---|---|---|---|
| most hostile kinds at 145,000 people | 3,984 | 0 | 9.2e-8 |
| their features combined at random, at 160,000 | 6,912 | 0 | 9.5e-7 |
| the same at 6,000 | 128,000 | 4 | 1.0e-5 |
| `bench/fresh_rows` at 300,000, seed 13357953 | 6,241 | 0 | 1.3e-7 |

The first three fit each row twice, with the chosen recipes and with the coarsest, against extended precision. So two distinct rows were wrong, and the pass had published neither.

## The wrong rows

**Nearly collinear site covariates.** Rounding tilts their span by float64's precision times their condition, here about 2e4. The rule on accuracy counts that only for shared covariates,
so a row with an `SE` of 3e7 was off by 1e-5. We suspected Cholesky QR, but without it the error was 9e-6. Counting the condition would let a row's status show one site's number.
Such columns are now made orthonormal with two floats for each value, as are all beside a categorical covariate. That was not timed.

**Faint proxies of a conditioning variant.** The rule compared a typical error of the cancelling terms with the tolerance, so a row with an `SE` of 31,000 was off by 1.2e-6.
We then drew 76,800 rows of quantitative traits in large units, mostly proxies. About 6,500 were within a factor of ten of the limit.

| true error over the rule's | 99th percentile | largest | wrong rows |
|---|---|---|---|
| as it was | 1.06 | 2.4 | 11 |
| without Cholesky QR | 1.03 | 2.2 | 5 |
| without the rows of PCs that scans share | 0.80 | 1.3 | 1 |

That term now counts five times. It remains an allowance, and more such rows are `NO_CONVERGENCE`. Newton-Raphson's like term was left, and gave no wrong row here. It [did later](bugs/firth-proxy-of-own-columns.md).
With eight powers of age and 1,200 people, a trait's deviation of 3e5 used to keep every estimate, and the test now asks that only of 6e4. The test at the limit of collinearity also has a trait five times smaller.

After both fixes, other seeds of the combined features gave 179,200 rows at 6,000 people and 5,760 at 160,000. None was wrong, and the worst error was 2.9e-7.

## What is opened

- **The same bits** held with the coarsest recipes in every group, batch, retry, thread count and instruction set.
- **The extra bit** follows from the pooled `BETA` alone. **A recipe** is never sent, but a site's speed can hint on which side of the threshold its size lies.
- **The quick bound** leaves out a positive matrix, so it can only understate a sum of squares. It counted nobody in 3,000 sites whose covariates explain the dosages, with barely regular prefixes.

We repeated [the measurement between rounds](what-is-opened.md#differences-between-a-rows-rounds) on newly drawn cohorts. The earlier figures are in brackets.

| percent of rows whose difference is one site's | `borealis`, own and shared PCs | `diverse`, own and shared | `diverse`, 40,000 people, own |
|---|---|---|---|
| rows | 20,333 | 6,354 | 73,952 |
| aim less series | 0.2 and 0.3 (0.2 and 0.2) | 1.0 and 1.0 (0.9 and 0.9) | 6.3 (4.3) |
| second series less first | 0.06 and 0.02 (0.09 and 0.03) | 0.5 and 0.3 (0.5 and 0.4) | 14.0 (10.5) |

So it is as frequent at full size, and more so in the small cohort, where its rank correlation with the score was 0.24. We did not separate the new code from the new draw.

## Tests that had been changed

Linear rows of the first read had kept only a check with float32's allowance. They are again held to 1e-12, plus their stated deviations, and without those at four digits.
They need no `largest`, which bounds only how weights change.
