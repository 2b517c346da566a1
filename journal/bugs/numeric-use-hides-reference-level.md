# One use of a registered covariate as a number hid its reference level

**Status.** Fixed.

**Found by.** A test of the privacy guards by somebody who did not write them, after [the sets of people](../sets-of-people.md) were introduced.

**How it showed.** After a fit with `--covar education`, two unheld fits with `--cat-covar education`, in everybody and under age 70, gave one person's diagnosis.

**Cause.** All the columns of a registered covariate form one sorted list, and its first column decided whether it had dummies. The number sorts first, so the reference level was empty.

**Fix.** [`levels.rs`](../../crates/disclosure/src/checks/levels.rs) takes the dummies wherever they stand.

**Cost.** The reference level of such a covariate is now compared as its other levels already were.

**Test.** `the_reference_level_is_compared_too`.
