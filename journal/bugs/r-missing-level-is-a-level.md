# R's `<NA>` becomes a level

**Status.** Fixed.

**Found by.** An outside test of this release's fixes.

**How it showed.** R's `format` writes `<NA>` for a missing value of a factor. `--cat-covar` analysed 1,000 people for 750, without a
notice.

**Cause.** It was read as any other label.

**Fix.** It is treated as [plink2's `NONE`](plink-none-is-a-level.md) is: a scan whose rows depend on its meaning fails until the site
declares it. Reading it as missing would have made an existing declaration of it an error.

**Cost.** A site that has the label must declare it once.

**Test.** `rs_missing_level_must_be_declared` in `crates/phenotypes/tests/resolve.rs`.
