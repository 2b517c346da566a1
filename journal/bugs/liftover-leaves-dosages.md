# Picard's liftover leaves dosages that count the other allele

**Status.** Fixed.

**Found by.** An outside test with the real tools.

**How it showed.** Where the builds' REF differs, Picard 2.27.5 exchanges the alleles and `GT`, and leaves `DS`. After plink2, or with `DS` alone, a `BETA` was 0.203 for 0.334.

**Cause.** Only calls could show it, and plink2 makes its calls from the dosages.

**Fix.** Picard flags those records as `SwappedAlleles`, and plink2 keeps the flag. Such a record is set aside unless it has only calls, or calls of its own that confirm its dosages. The flag names every damaged record, so the import need not stop.

**Test.** `dosages_that_a_liftover_left_are_set_aside_unless_calls_confirm_them` in `crates/genotypes`.
