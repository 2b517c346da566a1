# Which variant, dosage and person is this?

## The problem

The decoders were right, and the imports were still wrong. Files that plink2, bcftools and minimac4 write with ordinary options gave
scans that ended "complete" with halved males, exchanged indels or missing variants. The import, the union of the sites' lists and
imputation each compared alleles in their own way, one record at a time, and one record cannot show whether `AT>A` is a deletion or
the list's insertion written backwards.

## The design

- **One matcher, in two steps.** `AlleleMatch` notes which listed variants have a record's trimmed alleles, in either order and on
  either strand. The file's SNPs then vote on its orientation, and each match is resolved. Keeping the matches, and not listing the
  file twice, saves a second pass through a compressed VCF.
- **A warning is a value that is kept in the store's index,** so it is written atomically with the dosages and reaches the gateway with
  each worker's inventory. It has a verdict, which is fixed text, and a detail, which stays at the site. It applies to whole
  chromosomes: with finer ranges, an analyst could ask about one variant at a time.
- **Ploidy comes from the file, not from the phenotypes.** A sex column may be coded either way, and workers never see it.
- **Several records of one variant are merged when the chunk is encoded.** Batches, a file for each sex and duplicates then take one
  path, and differ only in whether their people overlap and agree.

## What failed

**The union hid the faults that the import looks for.** A site on another build or strand adds its own variants to the list, and then
matches all of them. The union now leaves out what a minority has on the other strand, or on a chromosome where it shares under a
tenth of the positions.

**"Nearly all SNPs agree" was too weak for the union.** We split shapeit4's example (300 people, 24,990 variants) into six sites and
let PLINK 1.9 put each site's major allele first. The files agreed with their union on over 99% of the variants, so they passed as
aligned, and indels near a frequency of one half became two rows: 61 extra rows, with no warning. With four such sites, the two
that did follow the genome were the ones that got a warning. Lists now form a class only if at most 2 sampled SNPs disagree. A `.bed`
in which ten or more SNPs dissent, and more than its indels do, is taken to be ordered by frequency.

**We expected plink2 to write every male's DS on X from 0 to 1.** It writes `0/1:1.02` for a dosage near one half, on the diploid
scale, beside an HDS of `0.51`. A called GT therefore decides the scale of DS, and the person's ploidy is used only where GT is missing.

## Options not taken

- Correcting males after `bcftools +fixploidy`, or without GT. Both would be guesses from the dosages' range, so they only warn.
  On Y and MT, where nobody is heterozygous, the range [does show the scale](bugs/y-and-mt-halved-without-calls.md).
- Complementing single SNPs in a file that is partly on the other strand. That would hide the A/T and C/G SNPs among them.
- Reading a plain VCF whose last line has no line break. Its last dosage may have been cut from `0.875` to `0.8`. Compressed files
  have an end mark, and are read.

## False alarms

The thresholds are judgements, and were not tuned. We split three real cohorts into six sites each: shapeit4's example, the 379
Europeans of BOLT-LMM's (54,051 variants), and the Human Liver Cohort (427 people, 358,499 variants with X). Each was written three
ways: in six formats by plink2, with four sites ordered by frequency, and with all six so ordered. The list was the union. None of the
54 imports gave a warning. The liver cohort's 45 unplaced SNPs were left out and counted.

## Three more silent cases

A second set of 31 hand-written forms of one site's files, on 410 variants, found three that ended without a notice. Males on X written
`0|1` were halved, and males written `1/.` were missing, at 82 variants each. Indels coded `I` and `D` were lost at 30, which is too few
for the warning about coverage. Each now has its own warning, and none is corrected, because the file alone does not say who is male or which
bases an indel has. The thresholds are judgements, and were tried only on synthetic files.
