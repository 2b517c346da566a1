# An allele of an atomized record is subtracted twice

**Status.** Fixed.

**Found by.** An outside test of the fixes to input files.

**How it showed.** `bcftools norm --atomize` writes `G>A,*` and `G>T,*`. With `A>G` listed, each copy of T cost two
copies of G.

**Cause.** Each record's `*` also stands for the other record's allele.

**Fix.** Of several `*` at one base, only the fewest copies that any gives a person are subtracted. That is exact for
calls, also once the records are split.

**Cost.** None was measured.

**Test.** `an_allele_that_another_record_has_as_a_star_is_subtracted_once` in
`crates/genotypes/tests/genotypes/alleles.rs`.
