# Two scans show an outlier among the people by whom they differ

**Status.** Open.

**Found by.** A test of the privacy guards by somebody who did not write them, after [the sets of people](../sets-of-people.md) were introduced.

**How it showed.** One mistyped weight had 19% of the variance of 5,000 people, which passes. The scan was repeated with `--keep-if 'age<78'`, which left out 263 people and the outlier among them. The two exports alone gave 96% of that person's genotypes, against 46% of another's.

**Cause.** [The outlier check](../../crates/disclosure/src/checks/outlier.rs) looks at a scan's own people, and the batches at those who have calls. The subtraction weighs what is left by site, and never by person.

**What a fix needs.** Nobody may have over a quarter of the squares of what a subtraction leaves of a trait or a shared covariate. That has not been tried. In a difference of ten or twenty people somebody often has that share by chance, so it would hold sound scans.

## Known issue: One person's data, rank 5

**Two unheld scans of one trait can give an outlier's genotypes,** if a filter leaves out a few hundred people and the outlier has most of their variance.

**Meanwhile.** Correct impossible values before the first scan, or scan `rint()` of the trait.

**Shown by.** `test_two_scans_do_not_differ_mostly_in_one_outlier`
