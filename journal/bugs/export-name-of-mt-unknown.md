# A GWAS-SSF export's name of an MT variant matches nothing

**Status.** Fixed.

**Found by.** An outside test of the clients.

**How it showed.** `lookup` did not find `25_100_A_G`.

**Cause.** GWAS-SSF numbers MT 25, which PLINK gives to the pseudoautosomal regions.

**Fix.** A name that starts with `25_` means either place.

**Test.** `the_name_that_an_export_gives_a_mitochondrial_variant_means_it` in `crates/genotypes`.
