# The dictionary's line PC* makes PCOS a linear trait

**Status.** Fixed.

**Found by.** An outside test of the sites' files.

**How it showed.** The trait of 0 and 1 got `OLS` and a `BETA` of 0.074, for `ML` and 0.536.

**Cause.** A pattern counted as much as an exact name.

**Fix.** Only its exact name makes a trait quantitative whose values are all 0, 1 or 2.

**Cost.** Counts of up to 2 need their own line, or `--model linear`.

**Test.** `only_its_own_name_makes_a_trait_of_zeros_and_ones_quantitative` in `crates/phenotypes/tests/readings.rs`.
