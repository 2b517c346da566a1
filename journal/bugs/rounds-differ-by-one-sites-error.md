# Two rounds of a rare variant's fit can differ by one site's approximation error

**Status.** Open.

**Found by.** [A review of what the sites open](../what-is-opened.md#differences-between-a-rows-rounds), which has the measurements.

**How it showed.** A site can move one round's pooled polynomial to the next round's point, and subtract. With 40,000 people, one site had over 90% of that difference in about 14% of binary rows. Nothing says which rows, or which site.

**Cause.** A polynomial is exact only at its own point, and one site's carriers can have most of the terms that it leaves out.

**Fix.** None has been tried. Rare variants could skip the shared pass, or each site could add noise that grows with its error bound. The first would cost CPU, and the second rounds.

**Cost.** None so far, since nothing has changed.

**Test.** `two_rounds_do_not_differ_by_one_sites_error` in `crates/kernels/tests/pooled` is expected to fail. It compares the workers' reads, and does not decode the totals.

## Known issue: One site's data, rank 40

**Two rounds of a rare variant's fit can differ by one site's approximation error,** which weakly follows its score.

**Meanwhile.** Pass `--full-newton`, which is slower.

**Shown by.** `two_rounds_do_not_differ_by_one_sites_error` in `crates/kernels`
