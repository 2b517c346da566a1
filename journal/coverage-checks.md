# Does every file, batch and class of variants add what it should?

## The problem

The import judged a site's files together, so one sound batch hid another that added nothing, and the SNPs hid the indels. A site that
imputed was not compared with the variant list at all. Yet batches may come from different arrays, and a model omits rare variants, so
a low share of the list is no fault.

## The design

- **Look for what sparseness cannot explain.** There are two such signs, and [`overlap.rs`](../crates/genotypes/src/overlap.rs) judges
  both, for a file, a batch and a model alike.
- **Matches by chance.** A source has under a tenth of what it could share with the list. Besides, either its alleles lack the list's REF at
  as many shared positions as they match, which never happens on one build, or it has under ten matches and under 2%. The matched records are then
  other variants, and are left out. A batch whose files together are plainly on the list's build is stopped only by clashes.
- **A gap.** The longest run of variants that the source lacks is over [1%](bugs/short-gap-unnoticed.md) of the chromosome's, and randomly placed variants would leave
  it less than once in 10^9. Y, the mitochondrion and the pseudoautosomal regions are not judged. A batch is the people who are in the same files,
  and is compared with its own site's variants.
- **An indel shows by itself that it is not left-aligned,** because its alleles then end with the same base. So only the site at fault is
  named, also when the list is a union that has both forms.
- **Stop only where the remedy is plain:** for a batch on another build, for many shifted indels, and for an uncompressed file that ends before
  the last tenth of its chromosome. A compressed file has an end mark, so its gap may be meant, and gets a notice.
- **A checkpoint omits the chunks that had something to count.** A resumed import reads those again, so no count has to be stored.

## Options not taken

- Matching shifted indels. Only the reference genome shows how far a repeat reaches.
- Applying the import's limit of 60% to a batch or a model. It would warn about every sparser array.
- Stopping at every gap. A site may hold only part of a region.

## What is not covered

- A gap of under 1% of a chromosome or 20 variants, and a batch so sparse that
  its gap could be chance.
- [Shuffled phase](bugs/false-phase-unnoticed.md) in under 50 people or on an array with few linked markers, and a small unphased batch on an array that spans under 5 Mb.
- A file that an earlier release imputed, once it has been converted to BGEN or BED, which keep no header.

The thresholds are judgements. They were tried on synthetic batches with 1.5% to 70% of the list, and on the real genotypes and haplotypes of the
tests, but on no real pair of builds.
