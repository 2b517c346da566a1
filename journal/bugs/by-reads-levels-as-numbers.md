# `--by` scans another level than it was given

**Status.** Open.

**Found by.** An outside test of strata.

**How it showed.** With the levels 2019.1, 2019.10 and 2019.11 in the dictionary, `--by wave=2019.10,2019.11` scanned the people of 2019.1. `compare` refused the three disjoint levels as overlapping.

**Cause.** `By::from_str` reads a level as a number.

**Fix.** None has been tried in the program. Declared levels should be kept as they are spelt.

## Known issue: Wrong answers, rank 30

**`--by wave=2019.10` scans the people of the level `2019.1`,** although the dictionary lists both.

**Meanwhile.** Begin such levels with a letter.

**Shown by.** `test_a_stratum_has_the_level_as_it_is_spelt`
