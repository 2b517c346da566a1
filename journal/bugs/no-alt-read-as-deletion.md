# A record without ALT is read as a deletion

**Status.** Fixed.

**Found by.** An outside test of the input files.

**How it showed.** `A .` at the position of a listed `AT>A` gives everyone at the site two copies of the
deletion.

**Cause.** The known allele was compared with both listed alleles, for indels too.

**Fix.** Such a record supplies an indel only if it has the allele in the place that the file's order of alleles
gives it. In a file with no such order, the allele must be the list's REF.

**Cost.** A site whose `.bim` is ordered by frequency, and at which everyone has an indel's ALT, now lacks that
indel.

**Test.** `tests/e2e/test_counted_alleles.py`, and
`a_record_without_alt_supplies_every_snp_and_no_indel_that_has_it_as_alt` in
`crates/genotypes/tests/genotypes/alleles.rs`.
