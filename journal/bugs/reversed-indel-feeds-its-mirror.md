# An indel that PLINK 1 reversed supplies its mirror image

**Status.** Fixed.

**Found by.** An outside test of the sites' files.

**How it showed.** A site ran PLINK 1, `plink2 --ref-from-fa` and Beagle, which drops plink2's provisional mark. Common insertions supplied their listed mirror deletions, whose rows were off by up to 0.06.

**Cause.** The file's word on REF was taken. The test `frequency` acted only on a difference of 0.3.

**Fix.** Where the list has both indels and a file one, the record is used only if `ref` is declared, or if its frequency is over 0.3 from what the other reading would have. A file with both cannot have exchanged them, since at most one is the major allele. Taking the nearer frequency was rejected, because ancestry can decide that.

**Cost.** A sound file with one of such a pair needs a declaration. A reversed indel whose true form is not listed still goes unnoticed.

**Test.** `one_of_two_mirrored_indels_needs_a_declaration_or_a_telling_frequency` in `crates/genotypes/tests/genotypes/alleles.rs`.
