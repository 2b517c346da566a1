# Females' uncertain dosages on MT are halved

**Status.** Fixed.

**Found by.** An outside test of the input files.

**How it showed.** It happens in a VCF from plink2 that has both X and MT.

**Cause.** Ploidy was learnt on X and applied to MT.

**Fix.** X, Y and MT are each surveyed. On Y and MT, anyone's haploid call shows that a `GT` of `.` is haploid.

**Cost.** None that was measured.

**Test.** `tests/e2e/test_counted_alleles.py`, and `ploidy_is_learnt_on_each_chromosome` in
`crates/genotypes/tests/genotypes/ploidy.rs`.
