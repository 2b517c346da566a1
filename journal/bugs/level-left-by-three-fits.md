# Three fits can leave one person of a registered covariate's level

**Status.** Open.

**Found by.** A test of the privacy guards by somebody who did not write them, after [the sets of people](../sets-of-people.md) were introduced.

**How it showed.** A diagnosis was fitted on the registered `ethnicity` in everybody, under age 55 and from age 60. One level had one person in the gap, and the three tables gave that person's diagnosis. By reading, scans would give genotypes in the same way.

**Cause.** `compare_uses` in [`levels.rs`](../../crates/disclosure/src/checks/levels.rs) compares uses only in pairs, and a registered covariate is no term of the subtraction. An unregistered one is held.

**What a fix needs.** Wherever a scan's people are compared with a combination of earlier sets, what that leaves of each level must be counted too. That has not been tried.

## Known issue: One person's data, rank 22

**Three fits or scans can give one person's trait through a registered covariate,** if everybody less two strata leaves only that person of one level.

**Meanwhile.** Choose strata that leave no gap, and merge small levels.

**Shown by.** `test_three_fits_do_not_leave_one_person_of_a_level`
