# Two rounds of a rare variant's fit can differ by one site's approximation error

**Status.** Open.

**Found by.** [A review of what the sites open](../what-is-opened.md#differences-between-a-rows-rounds), which has the measurements.

**How it showed.** A site can move one round's pooled polynomial to the next round's point, and subtract. With 40,000 people, one site had over 90% of that difference in about 14% of binary rows. Nothing says which rows, or which site.

**Cause.** A polynomial is exact only at its own point, and one site's carriers can have most of the terms that it leaves out.

**Fix.** It is only narrower. A far row now aims again before it is opened finely, which cut the rows with two fine totals by three quarters or more, and an aim's vectors are coarser. A site with few cases also [repeats a read alone](../weight-slope.md#a-site-that-has-not-settled), which cut failed verdicts by over half with hard traits. [The attempts](../rounds-and-bytes.md#two-rounds-that-differ-by-one-sites-error) include those that failed. Exact Newton-Raphson rounds have the same fault, [in about one of their rows in twenty](../fewer-later-reads.md#the-series-limits).

**Cost.** A job takes about one more round.

**Test.** `two_rounds_do_not_differ_by_one_sites_error` in `crates/kernels/tests/pooled` is expected to fail. It compares the workers' reads, and does not decode the totals. `a_far_row_is_seldom_opened_finely_twice` and `a_site_with_few_cases_settles_its_own_columns_without_a_failed_verdict` check the parts that are fixed.

## Known issue: One site's data, rank 40

**Two rounds of a rare variant's fit can differ by one site's approximation error,** which weakly follows its score.

**Meanwhile.** Scan a rare trait only at common variants.

**Shown by.** `two_rounds_do_not_differ_by_one_sites_error` in `crates/kernels`
