# `lookup` took MungeSumstats' A1 for the effect allele

**Status.** Fixed.

**Found by.** An outside test of the matcher of outside tables.

**How it showed.** All 30 true replications had the opposite sign to the table's, without a notice.

**Cause.** The matcher only reported that A1 was always REF, and only `meta` read that report.

**Fix.** The matcher is told the kind of the column, and refuses the table itself.

**Cost.** Such a table must name its column `EFFECT_ALLELE`.

**Test.** `a_table_whose_a1_is_always_ref_is_refused_unless_a_column_is_named` in `crates/genotypes`.
