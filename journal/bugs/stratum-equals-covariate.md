# A stratum that equals an earlier covariate skips the distance check

**Status.** Fixed.

**Found by.** Reading the code, while fixing [the same after a rebuild](rebuild-skips-distance-check.md).

**How it showed.** Under `standard`, everyone was scanned with a covariate that is 1 for women. Men and women then both
passed, although they left one person.

**Cause.** The set of women was a repeat of the covariate, and took its standing. But `standard` tests no covariate.

**Fix.** Under `standard`, only a set of people vouches for another.

**Cost.** None.

**Test.** `a_stratum_is_tested_although_it_equals_an_earlier_covariate` in `crates/disclosure/tests/checks/changes.rs`.
