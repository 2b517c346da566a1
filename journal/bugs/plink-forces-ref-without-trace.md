# PLINK forces REF without a trace, and flipped A/T and C/G SNPs are used

**Status.** Open for files with dosages or their own INFO fields. It is fixed for arrays that went through a BED.

**Found by.** A review of the stated limits.

**How it showed.** A BED had a `T/A` SNP on the other strand. After `plink2 --ref-from-fa`, its PGEN and its VCF stated `A>T` as a fact, and a dosage of 0 was imported as 2.

**Cause.** A stated REF counted as proof of the forward strand. Unlike [bcftools](forced-ref-hides-flips.md), PLINK records no command.

**Fix.** A PGEN, or a VCF with `##source=PLINK`, shows its strand only if it has dosages, or an INFO field that neither PLINK nor bcftools computes. A BED keeps neither. An array that is imputed follows the same rule.

Requiring `strand` of every PGEN would also cover `--ref-from-fa force` on a VCF with its own INFO fields. We did not build that, since every sound imputed or sequenced PGEN would lose those SNPs, and its earlier store its scans.

**Cost.** A sound PGEN of calls without INFO fields needs `strand = "forward"`. Until it has that and is imported again, its store of 0.3.0 is declined.

**Test.** `a_ref_that_plink_may_have_forced_shows_no_strand` in `crates/genotypes`. `a_ref_that_plink_forced_beside_other_info_shows_no_strand` is expected to fail.
