# PLINK forces REF without a trace, and flipped A/T and C/G SNPs are used

**Status.** Fixed. The import sees the files that keep a trace, and [the sites' vote](../reversed-alleles.md) nearly all variants of the others. The rest of this page is about the import.

**Found by.** A review of the stated limits.

**How it showed.** A BED had a `T/A` SNP on the other strand. After `plink2 --ref-from-fa`, its PGEN and its VCF stated `A>T` as a fact, and a dosage of 0 was imported as 2.

**Cause.** A stated REF counted as proof of the forward strand. Unlike [bcftools](forced-ref-hides-flips.md), PLINK records no command.

We ran plink2 2.00a3.5 on an imputed file with such a SNP, and compared its output with the plain conversion of a sound file:

| step | result |
|---|---|
| `--ref-from-fa`, `--ref-allele` or `--alt1-allele` on a VCF | refused, since its REF is known |
| `--maj-ref force` or `--alt1-allele force` | the changed REF is marked as provisional |
| `--ref-from-fa force`, `--ref-allele force`, or `--ref-from-fa` on a BGEN with `ref-unknown` | the PGEN's header has a flag for each variant's REF, although none is set |
| the same, and then a copy, `--sort-vars` or a choice of people | the flags stay |
| the same, with a choice of variants or `--pmerge` in that run or a later one | the same bytes as the sound PGEN |
| the same, exported as a VCF | the same bytes as the sound VCF |

By its source of December 2026, a newer plink2 always drops flags that are all equal. They then stay only where some REF remains provisional, as a deletion's does after `--ref-from-fa`.

**Fix.** A PGEN with those flags shows no strand. Any other PGEN, or a VCF with `##source=PLINK`, shows it only if it has dosages, or an INFO field that neither PLINK nor bcftools computes. A BED keeps neither. An array that is imputed follows the same rule.

No rule can tell the remaining files from sound ones. We tried requiring `strand` of every file from PLINK, and undid that. It sets the flipped SNP aside, but three tests of sound files then failed, among them that of real genotypes in every format.
Every site with an ordinary imputed PGEN would have its earlier store declined, and a line that everybody must write says no more than the manual's demand for the forward strand.

**Cost.** A sound PGEN needs `strand = "forward"` if it has those flags, or has calls without INFO fields. Until it has that and is imported again, its store of 0.3.0 is declined.

**Test.** `a_ref_that_plink_may_have_forced_shows_no_strand` and `a_ref_that_plink_forced_beside_other_info_shows_no_strand` in `crates/genotypes`. `test_files_that_plink_left_without_a_trace_give_no_wrong_row` tests the vote.
