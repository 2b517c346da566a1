# An old `.sample` gives a new BGEN's people the traits of others

**Status.** Fixed.

**Found by.** An outside test of sites whose data changes.

**How it showed.** A new BGEN replaced 96 of 400 people, and the old `.sample` stayed beside it. All 600 rows were wrong, by up to 0.067.

**Cause.** The comparison of the two files skipped every name that the `.sample` lacked.

**Fix.** If the files share ids, they must agree at every place, apart from the negative ids of withdrawn people. Numeric ids count as shared from four equal places, since running numbers meet real ids by chance. A `.sample` that renames everybody is still obeyed, because it looks just like anonymisation.

**Cost.** Correcting a few ids takes a new export of a BGEN that has its own.

**Test.** `a_sample_file_cannot_rename_some_of_a_bgens_people` in `crates/genotypes/tests/genotypes/alleles.rs`.
