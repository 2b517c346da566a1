# Imputed HLA markers stop a sound freeze

**Status.** Open.

**Found by.** An outside test of the sites' files.

**How it showed.** HLA imputation writes its markers as A and T, in runs of hundreds that tag a few haplotypes. With one site at an Fst of 0.1, 11 of 20 simulated consortia failed for their strand. Written as A and G, none of ten did.

**Cause.** `excess_tenths` in `crates/qc` assumes that A/T SNPs alternate with others, and counts each marker of a run by itself.

**Fix.** None has been tried in the program. An A/T SNP should be compared only with close neighbours, and a run should count once.

## Known issue: Smaller broken promises, rank 2

**Imputed HLA markers can make the freeze fail for the strand of a sound site of another ancestry,** and nothing waives that.

**Meanwhile.** Write those markers with the alleles A and G, in the list and at every site.

**Shown by.** `test_a_run_of_hla_markers_does_not_stop_the_freeze`
