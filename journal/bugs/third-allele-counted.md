# A third allele is counted as the effect allele

**Status.** Fixed.

**Found by.** An outside test of the input files.

**How it showed.** Where the list has `A>G` and the site `G>A,T`, copies of T count as G.

**Cause.** The dosage was two less the copies of A. The same happened if the record was split into `G>A` and
`G>T`.

**Fix.** Where a record's REF is the allele to count, the other alleles that replace that base are subtracted
too, from the same record or from its neighbours at that position. For an indel, the record's other alleles are.
Split indels do not show that they were one record, so [their dosages decide](split-indel-third-allele.md).

**Cost.** Those records are read once more for each further allele. The time was not measured.

**Test.** `tests/e2e/test_counted_alleles.py`, and `a_third_allele_is_not_counted_with_ref` in
`crates/genotypes/tests/genotypes/alleles.rs`.
