# Up to 1% of the haploid people can stay halved

**Status.** Fixed.

**Found by.** An outside test of the sites' files.

**How it showed.** Four of 400 people on the wrong scale of MT moved 29 of 40 rows, by up to 8.5e-4.

**Cause.** The test `scale` let so few people pass, and used their dosages.

**Fix.** They are missing on that chromosome, with a warning.

**Test.** `one_halved_man_among_many_is_missing_on_x` in `crates/genotypes/tests/genotypes/ploidy.rs`.
