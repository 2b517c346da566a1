# Sites count different alleles of a split SNP

**Status.** Fixed.

**Found by.** An outside test of the fixes to input files.

**How it showed.** Every site had `G>A` and `G>T`, and the list had `A>G`. A site with REF first counted G, and one
whose BED or BGEN had `A>G` counted G and T. The row mixed both.

**Cause.** [The fix for third alleles](third-allele-counted.md) subtracted them only from swapped records, and only from
neighbours with the same first allele.

**Fix.** REF is taken to be the base that the records share, in whichever order each has it. Wherever that base is the
one to count, the other alleles are subtracted.

**Cost.** A list that has both `A>G` and `T>G` gives the test of G in both rows, as their ALT says. To test A and T,
list REF first. The time was not measured.

**Test.** `split_records_give_one_count_in_either_order_of_their_alleles` in
`crates/genotypes/tests/genotypes/alleles.rs`.
