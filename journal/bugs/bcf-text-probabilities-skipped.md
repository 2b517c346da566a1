# A BCF whose GP or HDS is text gives hard calls

**Status.** Fixed.

**Found by.** An outside test of the input files.

**How it showed.** The same file as a VCF gives dosages.

**Cause.** A field of the wrong type was skipped.

**Fix.** Text and integers are read as in a VCF.

**Cost.** None.

**Test.** `tests/e2e/test_counted_alleles.py`, and
`a_bcf_gives_the_dosages_of_its_vcf_whatever_type_it_declares` in `crates/genotypes/tests/genotypes/ploidy.rs`.
