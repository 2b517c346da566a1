# Dosages that bcftools left behind are used

**Status.** Fixed, where the file shows it. [The other cases](stale-dosages-without-sign.md) are open.

**Found by.** An outside test of the clients and of input files.

**How it showed.** Rows were wrong, with no notice, after each of three steps:

- `bcftools norm -c s` and `+fixref` exchange REF, ALT and `GT`, but not `DS`, which gives `0/0:2`.
- `bcftools norm -m-` copies a `DS` that is declared as `Number=1` to every ALT. The import itself advised that split, after a `bcftools merge` of two batches from minimac4.
- `bcftools view -a` removes an ALT that no call has, and keeps its `DS`, which then went to every listed SNP there.

**Cause.** `DS`, `HDS` and `GP` were never compared with the alleles, and with the calls only to learn the ploidy.

**Fix.** No dosage is corrected. The variant is left out, with a notice, if its record or one that is subtracted from it shows one of these signs:

- Its homozygous and haploid calls are opposite to their dosages. At least 3 must be over 1.5 away, or 10 over 1 away, and those must be over ten times as many as the calls that fit.
  The second limit applies only to a record with one ALT.
- The same holds for a batch. At least 5 diploid calls must be over 1.91 away. They must be over a tenth as many as those that fit, and more than those that fit neither order of the alleles.
- Another record at its position has exactly the same dosages, which are not all 0, beside other calls. This does not apply to a `DS` that is declared as `Number=A`.
- It knows only one allele, and somebody has a dosage of another. This holds in every format.

The import now advises `bcftools merge -m none`, and no longer a split.

minimac4 and Beagle imputed 24,990 variants of 100 people of the 1000 Genomes Project, from an array of 665 markers and from a useless one of 22.
Each of the four files was also cut to 20 and to 5 people. The table counts the variants that were left out. IMPUTE and GLIMPSE were not tried.
The counts are from before [the rules were narrowed](sound-dosages-taken-for-stale.md), which found sound files that these trials had missed.

| the file | 100 people | 20 people | 5 people |
|---|---|---|---|
| as written, without `DS`, or exported by plink2 | none | none | none |
| with the true genotypes as `GT`, as from an array | none | none | none |
| from plink2, with missing calls set to `0/0` | none, but 856 for Beagle with 22 markers | none, but 781 there | up to 8, but 467 there |
| with all calls exchanged | all | 99.6% to all | 88% to 92% |
| with the calls of 30% of the people exchanged | 77% to nearly all | 69% to 80% | none |

**Cost.** A variant is lost if most of its calls were overwritten with `0/0` beside high dosages, although those may be right. [Some sound variants](sound-dosages-taken-for-stale.md) are lost too, such as rare ones after `bcftools view -a`.
Records that share a position are parsed again. Imports of files in which most positions are shared were 1.3 to 2.4 times slower.

**Test.** `crates/genotypes/tests/genotypes/stale_dosages.rs`.
