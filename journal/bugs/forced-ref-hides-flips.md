# `bcftools +fixref` hides a stretch of the other strand

**Status.** Fixed.

**Found by.** An outside test of the sites' files.

**How it showed.** After `+fixref -m flip` and `norm -c s`, four A/T SNPs were off by up to 0.28. They were too few for the freeze's comparison.

**Cause.** Those commands make every REF fit the genome, and a fitting REF counted as proof of the forward strand.

**Fix.** A file whose header records either command states no REF, and neither does a `.pvar` made from it. Requiring frequencies for all A/T and C/G SNPs was rejected, since every sound imputed file would lose them under a list without frequencies, and those near one half under any.

**Cost.** Such a file needs declarations to keep its indels and those SNPs. A tool that drops the header still hides the step.

**Test.** `a_ref_that_bcftools_forced_shows_no_strand` in `crates/genotypes/tests/genotypes/alleles.rs`.
